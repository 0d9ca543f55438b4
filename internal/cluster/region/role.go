package region

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/wait"
)

// role is a change of role that is under way. The replica stops as it does for a restart, and opens again in the same process.
type role struct {
	reopening, drained chan struct{}
	reopen             func()
	admission          atomic.Pointer[join.Admission]
	retiring           atomic.Bool
}

func newRole() role {
	reopening := make(chan struct{})
	return role{reopening: reopening, drained: make(chan struct{}), reopen: sync.OnceFunc(func() { close(reopening) })}
}

// Reopening is closed when the replica should send its clients away and stop.
func (a *Agent) Reopening() <-chan struct{} { return a.role.reopening }

func (a *Agent) enlist(ctx context.Context) error {
	if a.role.admission.Load() != nil {
		return nil
	}
	consent, err := a.Outpost.Enlist(ctx)
	if err == nil && consent.Cluster != 0 {
		a.Logger.Info("this read replica becomes a member", "region", a.Region)
		a.role.admission.Store(&consent)
		a.role.reopen()
	}
	return err
}

// serveRetire returns once no client depends on this member. It goes on voting until it is removed.
func (a *Agent) serveRetire(ctx context.Context, from peer.Identity, _ []byte) ([]byte, error) {
	if a.Node == nil || from.Cluster == 0 || from.Cluster != a.Store.Identity().Cluster {
		return nil, peer.ErrNoService
	}
	a.role.retiring.Store(true)
	a.role.reopen()
	select {
	case <-a.role.drained:
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

// Drained is called once, when the clients have gone. ctx ends with the replica.
func (a *Agent) Drained(ctx context.Context) {
	if close(a.role.drained); a.role.retiring.Load() {
		wait.Sleep(ctx, a.Network.Stretch(peer.Address{}, removalTimeout, 0))
	}
}

// Conclude gives the closed disk its next role. It returns why the replica has ended, or [join.ErrNewRole] in place of that.
func (a *Agent) Conclude(cause error) error {
	disk := a.Store.Dir.Live()
	switch consent := a.role.admission.Load(); {
	case errors.Is(cause, raftnode.ErrRemoved) && a.Region != "":
		a.Logger.Info("this member has been removed, and becomes a read replica", "region", a.Region)
		return cmp.Or(join.BecomeReadReplica(disk), join.ErrNewRole)
	case cause == nil && consent != nil:
		return cmp.Or(join.BecomeMember(disk, *consent), join.ErrNewRole)
	}
	select {
	case <-a.role.reopening:
		return cmp.Or(cause, join.ErrNewRole)
	default:
		return cause
	}
}
