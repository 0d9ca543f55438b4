package certs

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// The new list is a named pipe, so reading it takes as long as the test likes.
//
// Promises: access-3.
func TestConnectionsAreHeldUntilALateListHasClosedTheRevoked(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	stolen, list := ca.Issue(t, "stolen"), ca.Revoke(t)
	s := open(t, ca.Issue(t, "server"), Files{Authorities: certstest.Bundle(t, ca), Revocations: list})
	var closed atomic.Bool
	s.Track(accept(t, s.Server(), stolen.Trusting(ca)), func() { closed.Store(true) }, nil)
	if s.Hold() != nil {
		t.Fatal("connections are held with no change")
	}
	if err := syscall.Mkfifo(list+".new", 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(list+".new", list); err != nil {
		t.Fatal(err)
	}
	waittest.Until(t, "the hold", func() bool { return s.Hold() != nil })
	hold := s.Hold()

	edition := ca.Revoke(t, stolen)
	text, err := os.ReadFile(edition)
	if err != nil {
		t.Fatal(err)
	}
	pipe, err := os.OpenFile(list, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	certstest.Replace(t, list, edition) // for any later reading
	if _, err := pipe.Write(text); err != nil {
		t.Fatal(err)
	}
	pipe.Close()
	<-hold.Done()
	if !closed.Load() || s.Hold() != nil {
		t.Errorf("after the hold, closed is %t and the hold is %v", closed.Load(), s.Hold())
	}
}
