package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// holdersPeriod is how often a replica says that holders are queueing at it.
	holdersPeriod = 200 * time.Millisecond
	// holdersHold is how long that counts. It leaves the last of them time to renew.
	holdersHold = 2 * time.Second
)

// holders keeps every lease from expiring while clients that may hold some queue for a password's hash at
// any replica. Only a live token with no proof of its password counts, and only until that has been hashed once.
type holders struct {
	replica *Replica
	waiting atomic.Int64
	came    wait.Signal
	heard   atomic.Pointer[time.Time]
}

// HoldsUpRenewals is called as a client starts to wait for what it needs in order to renew its leases.
func (r *Replica) HoldsUpRenewals() (ended func()) {
	h, late := &r.holders, func() {}
	if r.node != nil && r.store.Version() < compat.Fourth { // a leader of the third release only knows of lateness
		late = renewals{r}.watchLateness()
	}
	h.waiting.Add(1)
	h.came.Raise()
	return func() {
		h.waiting.Add(-1)
		late()
	}
}

// run tells every member of this replica's queue, since any may come to lead.
func (h *holders) run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-h.came:
		case <-ctx.Done():
			return
		}
		for wait.Sleep(ctx, holdersPeriod) && h.waiting.Load() > 0 {
			h.heard.Store(new(time.Now()))
			for _, m := range h.replica.otherMembers() {
				calls.Go(func() { _, _ = h.replica.askMember(ctx, m, peer.CallHoldersQueue, nil) }) // it is said again
			}
		}
	}
}

func (h *holders) serve(context.Context, []byte) ([]byte, error) {
	h.heard.Store(new(time.Now()))
	return nil, nil
}

func (h *holders) queueing() bool {
	heard := h.heard.Load()
	return heard != nil && time.Since(*heard) < holdersHold
}
