package replica

import (
	"time"

	"github.com/swapline/swapline/internal/serve/token"
	"github.com/swapline/swapline/internal/trouble"
)

// NewTokenKeeper returns a keeper that reports through this replica. The caller runs it.
func (r *Replica) NewTokenKeeper(ttl time.Duration) *token.Keeper {
	keeper := token.NewKeeper(token.Options{
		TTL: ttl, Pin: r.PinLocal, CaughtUp: r.reads.CaughtUp, Commit: r.writes.Commit, Wall: r.wall,
		Member: func() uint64 { return r.store.Identity().Member }, Borrow: lenders{r}.borrowToken,
	})
	r.tokens.Store(keeper)
	return keeper
}

// wakeTokenKeeper is called when this replica may have become a voter on the token clock.
func (r *Replica) wakeTokenKeeper() {
	if keeper := r.tokens.Load(); keeper != nil {
		keeper.Wake()
	}
}

func (r *Replica) wall() time.Time {
	if r.config.ClockError != nil {
		return trouble.Wall().Add(r.config.ClockError())
	}
	return trouble.Wall()
}
