package server

import (
	"context"

	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/state/auth"
)

// warnIfUnprotected says so if other machines can use the store with neither a certificate nor
// a login. It waits for the replica to join, as an empty disk cannot tell whether
// authentication is on.
func (s Server) warnIfUnprotected(ctx context.Context, r *replica.Replica) {
	open := s.Settings.OpenOffLoopback()
	if len(open) == 0 {
		return
	}
	if s.awaitJoin(ctx, r); ctx.Err() != nil {
		return
	}
	view := r.PinLocal()
	defer view.Release()
	if enabled, err := auth.Enabled(view); err == nil && !enabled {
		s.Logger.Warn("listening beyond loopback with neither mutual TLS nor authentication, "+
			"so anyone who can connect can read and change every key: "+
			"set them up as docs/operate/security.md describes, or listen on loopback", "urls", open.String())
	}
}
