package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/store"
)

// An audit finds a replica whose state differs from the others'. The leader
// puts a marker into the log, every replica hashes the view at the marker, and
// the voters tell each other the hashes.

const (
	// alarmLimit bounds the attempt to raise an alarm before a wrong replica stops.
	alarmLimit = 500 * time.Millisecond
	// comparePause is how often a replica looks for the majority's hash, until it has it.
	comparePause = 250 * time.Millisecond
)

type auditor struct {
	// views has room for the one view that waits to be hashed.
	views chan *backend.View
	// agreed is the latest hash of a majority, for read replicas to compare with.
	agreed atomic.Pointer[raftnode.Audit]
	// diverged is set once this replica is known to differ.
	diverged atomic.Bool
}

func newAuditor() *auditor {
	a := &auditor{views: make(chan *backend.View, 1)}
	a.agreed.Store(new(raftnode.Audit))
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

// drain releases a view that was never hashed. The applier must have stopped.
func (a *auditor) drain() {
	if len(a.views) > 0 {
		(<-a.views).Release()
	}
}

// sound reports whether this replica's file may be used.
func (r *Replica) sound() bool {
	return r.store.Backend.Checked() && !r.auditor.diverged.Load() && r.life.Err() == nil
}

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

// audit hashes the view at each marker, and compares the hash with the majority's.
func (r *Replica) audit(ctx context.Context) {
	var (
		own     raftnode.Audit
		compare <-chan time.Time
	)
	for {
		select {
		case <-ctx.Done():
			return
		case view := <-r.auditor.views:
			// Damage stops the replica by itself. Any other failure skips this audit.
			if hash, err := state.Hash(ctx, view); err == nil {
				own, compare = raftnode.Audit{Index: view.Mark().Index, Hash: hash}, time.After(0)
			}
			view.Release()
		case <-compare:
			agreed, disputed := r.source.AgreedAudit(own)
			if agreed.Index != own.Index {
				compare = time.After(comparePause)
				continue
			}
			r.auditor.agreed.Store(&agreed)
			r.metrics.audits.Inc()
			r.metrics.disputedAudits.Add(float64(disputed))
			if own != agreed {
				r.resign(ctx, own, agreed)
			}
		}
	}
}

// resign stops a replica whose state is wrong, so that it rejoins with the majority's.
func (r *Replica) resign(ctx context.Context, own, agreed raftnode.Audit) {
	r.auditor.diverged.Store(true)
	if r.node != nil {
		r.HandOver()
		ctx, cancel := context.WithTimeout(ctx, alarmLimit)
		defer cancel()
		r.commit(ctx, alarmCommand(pb.AlarmRequest_ACTIVATE, &pb.AlarmMember{MemberID: r.store.Identity().Member, Alarm: pb.AlarmType_CORRUPT}))
	}
	r.stop(&store.Doubt{Reason: fmt.Sprintf("at index %d its state has hash %x, and the majority's %x", own.Index, own.Hash, agreed.Hash)})
}
