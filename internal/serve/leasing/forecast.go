package leasing

import (
	"bytes"
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

// backlogPiece is how much of the log is read at a time.
const backlogPiece = 1 << 20

// A forecaster answers keep-alives at a leader that has inherited a long command from a leader of the third release.
// A client that hears nothing for a TTL gives its lease up, so the answer is forecast once its entry is committed.
type forecaster struct {
	store  *store.Store
	routes *route.Table
	writes *write.Path
	log    write.Upstream

	mu      sync.Mutex
	backlog state.Backlog
	scanned uint64 // the backlog has every unapplied entry up to here
}

// heldUp reports whether a long command is being applied, or has just been.
func heldUp(s *store.Store) bool { return time.Since(s.Applier.LastLong()) < forecastTime }

// renew commits keep-alives at the leader. They may be committed twice, which only lengthens their leases.
func (f *forecaster) renew(ctx context.Context, all []state.KeepAlive) state.Result {
	if f.store.Version() >= compat.Fourth {
		return f.writes.Renew(ctx, all)
	}
	applied, poll := make(chan state.Result, 1), time.NewTicker(forecastPoll)
	defer poll.Stop()
	if heldUp(f.store) {
		return f.renewEarly(ctx, all, poll.C)
	}
	go func() { applied <- f.writes.Renew(ctx, all) }()
	for !heldUp(f.store) {
		select {
		case result := <-applied:
			return result
		case <-poll.C:
		}
	}
	return f.renewEarly(ctx, all, poll.C)
}

// renewEarly passes the window, in which keep-alives would keep their room until the long command ends.
func (f *forecaster) renewEarly(ctx context.Context, all []state.KeepAlive, poll <-chan time.Time) state.Result {
	applied := make(chan state.Result, 1)
	command := state.KeepAlives(all)
	logged := command.WithoutTokens(f.store.Version())
	// An equal entry of another term, or from before now, may be older than these keep-alives.
	way, _ := f.routes.Get()
	searched, found := f.store.LastIndex(), false
	go func() {
		results, err := f.log.Propose(ctx, []state.Command{command})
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
			f.scan(&searched, func(e *raftpb.Entry) bool {
				found = way.Leading && e.GetTerm() == way.Term && bytes.Equal(e.GetData(), logged)
				return !found
			})
		}
		if !found {
			continue
		}
		if result, known := f.foresee(all, searched); known {
			return result
		}
	}
}

// scan moves an index over the committed entries after it, until visit returns false.
func (f *forecaster) scan(index *uint64, visit func(*raftpb.Entry) (more bool)) {
	for {
		entries, _ := f.store.Log.Committed(*index+1, backlogPiece) // the applier reads them too, and reports a failure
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
func (f *forecaster) foresee(all []state.KeepAlive, index uint64) (_ state.Result, known bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	view := f.store.Backend.Pin()
	defer view.Release()
	mark := view.Mark()
	if f.scanned <= mark.Index {
		f.backlog, f.scanned = state.Backlog{}, mark.Index
	}
	f.scan(&f.scanned, func(e *raftpb.Entry) bool {
		if e.GetType() == raftpb.EntryNormal {
			f.backlog.Add(e.GetIndex(), e.GetData())
		}
		return true
	})
	if index <= mark.Index || index > f.scanned {
		return state.Result{}, false
	}
	ttls, _ := f.backlog.Foresee(view, all) // the applier meets any error too
	return state.Result{TTLs: ttls, Revision: mark.Revision}, ttls != nil
}
