package replica

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state/auth"
)

// Nobody is asked for a password on the peer port, so authentication is only
// a barrier while strangers cannot use that port on any replica.

// guardAuth refuses to hold protected data behind an open peer port. One that
// nobody asked for is closed.
func (r *Replica) guardAuth() error {
	view := r.PinLocal()
	defer view.Release()
	enabled, err := auth.Enabled(view)
	if r.config.Authorities.Hold(enabled); !enabled {
		return err
	}
	if exposure := r.exposure(); exposure != nil {
		return fmt.Errorf("authentication is on, but %s", exposure)
	}
	if r.config.ExpectsNoPeers && len(r.knownMembers()) == 1 && r.peerPort.Err() == nil {
		r.config.Logger.Info("authentication is on: closing the peer port, which read replicas can have if --listen-peer-urls names it")
		r.closePeerPort()
	}
	return nil
}

// mayEnableAuth asks the other members too, since guardAuth would stop each one that is exposed.
func (r *Replica) mayEnableAuth(ctx context.Context) error {
	name, exposure := r.config.Name, r.exposure()
	for _, a := range r.askOthers(ctx, peer.CallExposure) {
		if len(exposure) == 0 {
			name, exposure = a.from.Name, a.reply
		}
	}
	if len(exposure) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "swapline: authentication would protect nothing on %q: %s", name, exposure)
}

func (r *Replica) serveExposure(context.Context, []byte) ([]byte, error) { return r.exposure(), nil }

func (r *Replica) exposure() []byte {
	if r.config.PeerExposure == nil {
		return nil
	}
	if err := r.config.PeerExposure(); err != nil {
		return []byte(err.Error())
	}
	return nil
}
