package replica

import (
	"errors"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/state"
)

var errOpenPeerPort = errors.New("authentication needs a peer port that strangers cannot use: " +
	"set --peer-client-cert-auth with https peer URLs, or listen for peers on loopback only")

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

// guardAuth refuses to hold protected data behind an open peer port.
func (r *Replica) guardAuth() error {
	if r.config.PeersTrusted {
		return nil
	}
	view := r.PinLocal()
	defer view.Release()
	enabled, err := state.AuthEnabled(view)
	if enabled {
		return errOpenPeerPort
	}
	return err
}
