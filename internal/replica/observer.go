package replica

import (
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// observer passes what the applier does on to the parts that follow the state.
type observer struct{ *Replica }

func (o observer) Applied(view *backend.View, effects state.Effects) {
	if o.timers != nil {
		o.timers.Observe(effects.Leases)
	}
	o.watches.Publish(view, effects)
	if effects.AuthChanged {
		o.recheckAuth()
	}
}

func (o observer) Audited(view *backend.View) { o.audit.Offer(view) }

func (o observer) Swapped() {
	if o.timers != nil {
		o.timers.Rebuild()
	}
	o.watches.Swapped()
	o.recheckAuth()
}

func (o observer) recheckAuth() {
	if err := o.guardAuth(); err != nil {
		o.stop(err)
	}
}
