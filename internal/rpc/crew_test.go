package rpc

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// visitedFD calls visit each time that it is read, and has no input.
type visitedFD struct {
	memoryFD
	visit func()
}

func (f *visitedFD) receive([]byte) (int, error) {
	f.visit()
	return 0, nil
}

func TestAStalledShareHoldsUpOnlyAHandfulOfSockets(t *testing.T) {
	f, resume := newFixture(t, setup{}), make(chan struct{})
	var visits atomic.Int64
	conns := make([]*conn, 4*leastShare)
	for i := range conns {
		c, detach := f.attach(&visitedFD{memoryFD{perSend: writeSize}, func() {
			if visits.Add(1) == 1 {
				<-resume
			}
		}})
		defer detach()
		conns[i] = c
	}
	var found pass
	var serving sync.WaitGroup
	serving.Go(func() { found = newCrew(f.workers, 2*processorsPerShare).serve(conns, pass{}) })
	func() {
		defer close(resume)
		waittest.Until(t, "the other sockets to be read", func() bool { return int(visits.Load()) > len(conns)-mostHandful })
	}()
	serving.Wait()
	if int(visits.Load()) != len(conns) || found.requests != len(conns) { // each is new, which counts as a request
		t.Errorf("%d connections had %d turns, which found %d requests", len(conns), visits.Load(), found.requests)
	}
}
