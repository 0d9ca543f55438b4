package replica

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/store"
)

// An authGuard keeps authentication off while strangers can use the peer port of any
// replica. Nobody is asked for a password there, so it would protect nothing.
type authGuard struct {
	config        *Config
	store         *store.Store
	roster        roster
	peerPort      context.Context
	closePeerPort context.CancelFunc
}

// check refuses to hold protected data behind an open peer port. One that
// nobody asked for is closed.
func (g *authGuard) check() error {
	view := g.store.Backend.Pin()
	defer view.Release()
	enabled, err := auth.Enabled(view)
	if g.config.Authorities.Hold(enabled); !enabled {
		return err
	}
	if exposure := g.exposure(); exposure != nil {
		return fmt.Errorf("authentication is on, but %s", exposure)
	}
	if g.config.ExpectsNoPeers && len(g.roster.members()) == 1 && g.peerPort.Err() == nil {
		g.config.Logger.Info("authentication is on: closing the peer port, which read replicas can have if --listen-peer-urls names it")
		g.closePeerPort()
	}
	return nil
}

// mayEnable asks the other members too, since check would stop each one that is exposed.
func (g *authGuard) mayEnable(ctx context.Context) error {
	name, exposure := g.config.Name, g.exposure()
	for _, a := range g.roster.askOthers(ctx, peer.CallExposure) {
		if len(exposure) == 0 {
			name, exposure = a.from.Name, a.reply
		}
	}
	if len(exposure) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "swapline: authentication would protect nothing on %q: %s", name, exposure)
}

func (g *authGuard) serveExposure(context.Context, []byte) ([]byte, error) { return g.exposure(), nil }

func (g *authGuard) exposure() []byte {
	if g.config.PeerExposure == nil {
		return nil
	}
	if err := g.config.PeerExposure(); err != nil {
		return []byte(err.Error())
	}
	return nil
}
