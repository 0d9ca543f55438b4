package replica

import (
	"bytes"
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

const (
	// heirPoll is how often keep-alives that wait look for a long command, and then for their own entry.
	heirPoll = 10 * time.Millisecond
	// heirReprieve is how long after a long command forecasts go on, while the applier works off what queued behind it.
	heirReprieve = 5 * time.Second
	// backlogPiece is how much of the log is read at a time.
	backlogPiece = 1 << 20
)

// An heir answers keep-alives at a leader that has inherited a long command from a leader of the third release.
// A client that hears nothing for a TTL gives its lease up, so the answer is forecast once its entry is committed.
type heir struct {
	replica *Replica

	mu      sync.Mutex
	backlog state.Backlog
	scanned uint64 // the backlog has every unapplied entry up to here
}

// heldUp reports whether a long command is being applied, or has just been.
func heldUp(s *store.Store) bool { return time.Since(s.Applier.LastLong()) < heirReprieve }

// renew commits keep-alives at the leader. They may be committed twice, which only lengthens their leases.
func (h *heir) renew(ctx context.Context, all []state.KeepAlive) state.Result {
	r := h.replica
	if r.store.Version() >= compat.Fourth {
		return r.writes.Renew(ctx, all)
	}
	applied, poll := make(chan state.Result, 1), time.NewTicker(heirPoll)
	defer poll.Stop()
	if heldUp(r.store) {
		return h.renewEarly(ctx, all, poll.C)
	}
	go func() { applied <- r.writes.Renew(ctx, all) }()
	for !heldUp(r.store) {
		select {
		case result := <-applied:
			return result
		case <-poll.C:
		}
	}
	return h.renewEarly(ctx, all, poll.C)
}

// renewEarly passes the window, in which keep-alives would keep their room until the long command ends.
func (h *heir) renewEarly(ctx context.Context, all []state.KeepAlive, poll <-chan time.Time) state.Result {
	r, applied := h.replica, make(chan state.Result, 1)
	command := state.KeepAlives(all)
	logged := command.WithoutTokens(r.store.Version())
	// An equal entry of another term, or from before now, may be older than these keep-alives.
	way, _ := r.routes.Get()
	searched, found := r.store.LastIndex(), false
	go func() {
		results, err := upstream{r}.Propose(ctx, []state.Command{command})
		if err != nil {
			results = []state.Result{{Err: err}}
		}
		applied <- results[0]
	}()
	for {
		select {
		case result := <-applied:
			return result
		case <-poll:
		}
		if !found {
			h.scan(&searched, func(e *raftpb.Entry) bool {
				found = way.Leading && e.GetTerm() == way.Term && bytes.Equal(e.GetData(), logged)
				return !found
			})
		}
		if !found {
			continue
		}
		if result, known := h.foresee(all, searched); known {
			return result
		}
	}
}

// scan moves an index over the committed entries after it, until visit returns false.
func (h *heir) scan(index *uint64, visit func(*raftpb.Entry) (more bool)) {
	for {
		entries, _ := h.replica.store.Log.Committed(*index+1, backlogPiece) // the applier reads them too, and reports a failure
		if len(entries) == 0 {
			return
		}
		for _, e := range entries {
			if *index = e.GetIndex(); !visit(e) {
				return
			}
		}
	}
}

// foresee returns what applying the keep-alives that are committed at an index will give.
func (h *heir) foresee(all []state.KeepAlive, index uint64) (_ state.Result, known bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	view := h.replica.PinLocal()
	defer view.Release()
	mark := view.Mark()
	if h.scanned <= mark.Index {
		h.backlog, h.scanned = state.Backlog{}, mark.Index
	}
	h.scan(&h.scanned, func(e *raftpb.Entry) bool {
		if e.GetType() == raftpb.EntryNormal {
			h.backlog.Add(e.GetIndex(), e.GetData())
		}
		return true
	})
	if index <= mark.Index || index > h.scanned {
		return state.Result{}, false
	}
	ttls, _ := h.backlog.Foresee(view, all) // the applier meets any error too
	return state.Result{TTLs: ttls, Revision: mark.Revision}, ttls != nil
}
