package replica

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/upkeep"
	"github.com/swapline/swapline/internal/watch"
)

// observer passes what the applier does on to the parts that follow the state.
type observer struct {
	watches    *watch.Hub
	audit      *upkeep.Audit
	guard      *authGuard
	stop       context.CancelCauseFunc
	afterApply func()
	// node and timers are nil on a read replica.
	node   *raftnode.Node
	timers *lease.Timers
	ends   *leaseEndLog
}

func (o *observer) Applied(view *backend.View, effects state.Effects) {
	if o.timers != nil {
		if o.timers.Observe(effects.Leases); effects.Hold != nil {
			o.timers.ObserveHold(*effects.Hold)
		}
		o.ends.note(effects.LeaseEnds)
	}
	if effects.EventsOmitted {
		o.watches.Swapped() // which has the watchers read them from the file
	} else {
		o.watches.Publish(view, effects)
	}
	if effects.AuthChanged {
		o.recheckAuth()
	}
	if o.afterApply != nil {
		o.afterApply()
	}
}

func (o *observer) BeginsLong(index uint64) {
	if o.node != nil {
		o.node.Barrier.Raise(index)
	}
}

func (o *observer) MayPublish(ctx context.Context, index uint64) error {
	if o.node == nil {
		return nil
	}
	return o.node.Barrier.Lift(ctx, index)
}

func (o *observer) Audited(view *backend.View) { o.audit.Offer(view) }

func (o *observer) Swapped() {
	if o.timers != nil {
		o.timers.Rebuild()
	}
	o.watches.Swapped()
	o.recheckAuth()
}

func (o *observer) recheckAuth() {
	if err := o.guard.check(); err != nil {
		o.stop(err)
	}
}
