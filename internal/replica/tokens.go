package replica

import (
	"time"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/token"
)

// NewTokenKeeper returns a keeper that reports through this replica. The caller runs it.
func (r *Replica) NewTokenKeeper(ttl time.Duration) *token.Keeper {
	return token.NewKeeper(token.Options{
		TTL: ttl, Pin: r.PinLocal, CaughtUp: r.reads.CaughtUp, Commit: r.writes.Commit, Wall: time.Now,
		Upgraded: func() error { return AsStatus(r.store.NoteVersion(auth.SessionsSince)) },
		Member:   func() uint64 { return r.store.Identity().Member },
	})
}
