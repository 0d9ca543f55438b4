// Package peerport listens for peers. Nobody is asked for a password there, so authentication
// is only a barrier while strangers cannot use that port on any replica. This package sees to that.
package peerport

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// Options describes the port. Exposure, Authorities and ExpectsNoPeers are optional.
type Options struct {
	// Name is this replica's.
	Name  string
	Peers members.Peers
	// ReadReplicas returns those that have an address.
	ReadReplicas func(context.Context) []census.Card
	// Exposure says how a stranger could use the port, or returns nil if none could.
	Exposure    func() error
	Authorities *certs.Boundary
	// ExpectsNoPeers is set if nobody asked for the port.
	ExpectsNoPeers bool
	Logger         *slog.Logger
}

// A Port is a replica's listeners for peers.
type Port struct {
	opts      Options
	listeners []net.Listener
	// open ends with the replica's life, or earlier if authentication closes the port.
	open context.Context
	shut context.CancelFunc
}

// New returns a Port that does not listen yet.
func New(life context.Context, o Options) *Port {
	p := &Port{opts: o}
	p.open, p.shut = context.WithCancel(life)
	return p
}

// Listen binds the URLs. The caller must call Close, even after an error.
func (p *Port) Listen(urls []string) error {
	for _, url := range urls {
		listener, err := p.opts.Peers.Network.Listen(url)
		if err != nil {
			return fmt.Errorf("listen for peers: %w", err)
		}
		p.listeners = append(p.listeners, listener)
	}
	return nil
}

// Listeners returns one for each URL.
func (p *Port) Listeners() []net.Listener { return p.listeners }

// Serve takes connections on one of the Listeners, for as long as the port is open.
func (p *Port) Serve(listener net.Listener) error {
	return p.opts.Peers.Network.Serve(p.open, listener)
}

// Close frees the addresses.
func (p *Port) Close() {
	for _, listener := range p.listeners {
		_ = listener.Close()
	}
}

// CheckAuth refuses to hold protected data behind an exposed port, and closes one that
// nobody asked for. It is called at the start, and whenever authentication may have changed.
func (p *Port) CheckAuth() error {
	view := p.opts.Peers.Store.Backend.Pin()
	defer view.Release()
	enabled, err := auth.Enabled(view)
	if p.opts.Authorities.Hold(enabled); !enabled {
		return err
	}
	if exposure := p.exposure(); exposure != nil {
		return fmt.Errorf("authentication is on, but %s", exposure)
	}
	if p.opts.ExpectsNoPeers && len(p.opts.Peers.Known()) == 1 && p.open.Err() == nil {
		p.opts.Logger.Info("authentication is on: closing the peer port, which read replicas can have if --listen-peer-urls names it")
		p.shut()
	}
	return nil
}

// MayEnableAuth asks the other replicas too, since CheckAuth would stop each one that is exposed.
func (p *Port) MayEnableAuth(ctx context.Context) error {
	others := p.opts.Peers.Others()
	for _, card := range p.opts.ReadReplicas(ctx) {
		others = append(others, state.Member{ID: card.ID, Name: card.Name, PeerURLs: card.PeerURLs})
	}
	name, exposure := p.opts.Name, p.exposure()
	for _, a := range p.opts.Peers.AskEach(ctx, others, peer.CallExposure) {
		if len(exposure) == 0 {
			name, exposure = a.From.Name, a.Reply
		}
	}
	if len(exposure) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "swapline: authentication would protect nothing on %q: %s", name, exposure)
}

// ServeExposure answers [peer.CallExposure].
func (p *Port) ServeExposure(context.Context, []byte) ([]byte, error) { return p.exposure(), nil }

func (p *Port) exposure() []byte {
	if p.opts.Exposure == nil {
		return nil
	}
	if err := p.opts.Exposure(); err != nil {
		return []byte(err.Error())
	}
	return nil
}
