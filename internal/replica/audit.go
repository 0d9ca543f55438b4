package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/consensus"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/store"
)

// An audit finds a replica whose state differs from the others'. The leader
// puts a marker into the log, every replica hashes the view at the marker, and
// the voters tell each other the hashes.

// alarmLimit bounds the attempt to raise an alarm before a wrong replica stops.
const alarmLimit = 500 * time.Millisecond

type auditor struct {
	// views has room for the one view that waits to be hashed.
	views chan *backend.View
	// own is this replica's latest hash, and agreed the latest of a majority.
	own, agreed atomic.Pointer[consensus.Audit]
	// diverged is set once they are known to differ.
	diverged atomic.Bool
}

func newAuditor() *auditor {
	a := &auditor{views: make(chan *backend.View, 1)}
	a.own.Store(new(consensus.Audit))
	a.agreed.Store(new(consensus.Audit))
	return a
}

// offer is called by the applier with the view at a marker.
func (a *auditor) offer(view *backend.View) {
	view.Retain()
	select {
	case a.views <- view:
	default:
		view.Release()
	}
}

func (a *auditor) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case view := <-a.views:
			// Damage reaches the replica by itself. Any other failure skips this audit.
			if hash, err := state.Hash(ctx, view); err == nil {
				a.own.Store(&consensus.Audit{Index: view.Mark().Index, Hash: hash})
			}
			view.Release()
		}
	}
}

// drain releases a view that was never hashed. The applier must have stopped.
func (a *auditor) drain() {
	if len(a.views) > 0 {
		(<-a.views).Release()
	}
}

// sound reports whether this replica's file may still be used.
func (r *Replica) sound() bool { return !r.auditor.diverged.Load() && r.life.Err() == nil }

// callAudits returns the chore in which the leader starts each audit.
func (r *Replica) callAudits() chore {
	last := time.Now()
	return func(ctx context.Context) error {
		if r.config.AuditInterval == 0 || time.Since(last) < r.config.AuditInterval || !r.leading() {
			return nil
		}
		last = time.Now()
		return r.commit(ctx, state.Audit()).Err
	}
}

// compareAudits is the chore that stops this replica if the majority has another hash.
func (r *Replica) compareAudits(ctx context.Context) error {
	own := *r.auditor.own.Load()
	agreed, disputed := r.source.AgreedAudit(own)
	if agreed.Index == 0 {
		return nil
	}
	if before := r.auditor.agreed.Swap(&agreed); *before != agreed {
		r.metrics.audits.Inc()
		r.metrics.disputedAudits.Add(float64(disputed))
	}
	if own.Index != agreed.Index || own == agreed {
		return nil
	}
	r.auditor.diverged.Store(true)
	r.ready.Store(false)
	if r.node != nil {
		r.HandOver()
		ctx, cancel := context.WithTimeout(ctx, alarmLimit)
		defer cancel()
		r.commit(ctx, alarmCommand(pb.AlarmRequest_ACTIVATE, &pb.AlarmMember{MemberID: r.store.Identity().Member, Alarm: pb.AlarmType_CORRUPT}))
	}
	r.stop(&store.Doubt{Reason: fmt.Sprintf("at index %d its state has hash %x, and the majority's %x", own.Index, own.Hash, agreed.Hash)})
	return nil
}
