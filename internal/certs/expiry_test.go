package certs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
)

// Each certificate lasts for an hour from its issue.
//
// Promises: access-3.
func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ca := certstest.Authority(t, "ca")
		oldClient := ca.Issue(t, "old client")
		time.Sleep(10 * time.Minute)
		oldIssuer := ca.Issue(t, "old issuer")
		time.Sleep(10 * time.Minute)
		authorities := certstest.Bundle(t, ca)
		s := open(t, ca.Issue(t, "server"), Files{Authorities: authorities})

		closed := make(chan string, 3)
		for _, client := range []certstest.Pair{oldClient, oldIssuer.Issue(t, "its client"), ca.Issue(t, "new client")} {
			s.Track(accept(t, s.Server(), client.Trusting(ca)), func() { closed <- client.Leaf.Subject.CommonName }, nil)
		}
		time.Sleep(10 * time.Minute)
		certstest.Replace(t, authorities, certstest.Bundle(t, ca.Renew(t))) // or all three would end with it

		for i, want := range []string{"old client", "its client", "new client"} {
			expiry := time.Hour + time.Duration(i)*10*time.Minute
			select {
			case got := <-closed:
				if late := time.Since(began) - expiry; got != want || late < 0 || late > time.Second {
					t.Errorf("%s was closed %v after the expiry of %s", got, late, want)
				}
			case <-time.After(time.Hour):
				t.Errorf("%s was not closed", want)
			}
		}
		s.open.mu.Lock()
		defer s.open.mu.Unlock()
		clear(s.open.checked) // which stops the timer, even after a failure
	})
}

func TestConnectionsAreRetiredAtScatteredTimesBeforeTheirCertificateEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 30
		ca := certstest.Authority(t, "ca")
		s, client := open(t, ca.Issue(t, "server"), Files{Authorities: certstest.Bundle(t, ca)}), ca.Issue(t, "client")
		notices := make(chan time.Duration, 2*count)
		for range count {
			retire := func() { notices <- time.Until(client.Leaf.NotAfter) }
			s.Track(accept(t, s.Server(), client.Trusting(ca)), func() {}, retire)
		}
		time.Sleep(2 * time.Hour)
		if len(notices) != count {
			t.Fatalf("%d connections were retired %d times", count, len(notices))
		}
		times := map[time.Duration]bool{}
		for range count {
			notice := <-notices
			times[notice] = true
			if notice < longestNotice/2-time.Second || notice > longestNotice {
				t.Errorf("one was retired %v before its end", notice)
			}
		}
		if len(times) < count/3 {
			t.Errorf("all were retired at %d times", len(times))
		}
	})
}
