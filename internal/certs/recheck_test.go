package certs

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
)

// accept returns the server's end of a connection whose handshake is over.
func accept(t *testing.T, server, client *tls.Config) *tls.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go func() { _ = tls.Client(far, client).Handshake() }() // the server's end reports a failure
	conn := tls.Server(near, server)
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestHandshakeThatCrossesARevocationIsCheckedAgain(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	stolen, list := ca.Issue(t, "stolen"), ca.Revoke(t)
	s := open(t, ca.Issue(t, "server"), Files{Authorities: certstest.Bundle(t, ca), Revocations: list})
	s.open.scheduled = true // the test takes the timer's place
	conn := accept(t, s.Server(), stolen.Trusting(ca))
	certstest.Replace(t, list, ca.Revoke(t, stolen))
	s.recheck()
	hangUps := 0
	s.Track(conn, func() { hangUps++ }, nil)
	s.recheck()
	s.recheck()
	if hangUps != 1 {
		t.Errorf("it was closed %d times", hangUps)
	}
}

func TestOpenConnectionsAreCheckedOnlyWhenFilesChange(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	client, list := ca.Issue(t, "client"), ca.Revoke(t)
	s := open(t, ca.Issue(t, "server"), Files{Authorities: certstest.Bundle(t, ca), Revocations: list})
	s.open.scheduled = true
	hangUps := 0
	s.Track(accept(t, s.Server(), client.Trusting(ca)), func() { hangUps++ }, nil)
	gone := accept(t, s.Server(), client.Trusting(ca))
	s.Track(gone, func() { t.Error("a closed connection was still tracked") }, nil)
	s.recheck()
	s.Forget(gone)
	if due := s.open.due(s.reloads.Load()); len(due) > 0 || hangUps > 0 {
		t.Fatalf("with the same files, %d are due and %d were closed", len(due), hangUps)
	}
	certstest.Replace(t, list, ca.Revoke(t, client))
	if s.recheck(); hangUps != 1 {
		t.Errorf("it was closed %d times", hangUps)
	}
}

// Of the 2 s that are promised, a huge list on busy processors needs all that it can get.
func TestARevocationLeavesMostOfItsTimeForReadingTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := certstest.Authority(t, "ca")
		list := ca.Revoke(t)
		s := open(t, ca.Issue(t, "server"), Files{Authorities: certstest.Bundle(t, ca), Revocations: list})
		for _, name := range []string{"at any moment", "just after a look"} {
			client, closed := ca.Issue(t, name), make(chan struct{})
			s.Track(accept(t, s.Server(), client.Trusting(ca)), func() { close(closed) }, nil)
			certstest.Replace(t, list, ca.Revoke(t, client))
			revoked := time.Now()
			if <-closed; time.Since(revoked) > 500*time.Millisecond {
				t.Errorf("a list that came %s was read after %v", name, time.Since(revoked))
			}
		}
	})
}
