package token

import (
	"time"

	"github.com/swapline/swapline/internal/state/auth"
)

// KeepHeld has the keeper count some tokens as in use for as long as held lists them. It must precede Run.
//
// That is for open watches. Their clients may call nothing for days, and some of
// them lose all their watches if they then ask for another with an expired token.
func (k *Keeper) KeepHeld(held func() []string) { k.held = held }

// useHeld notes a use of each held token that has had a quarter of its life. Extending all of them in every
// period would cost five times the writes. It returns the period of the token with the shortest life.
func (k *Keeper) useHeld() time.Duration {
	if k.held == nil {
		return k.period
	}
	tokens := k.held()
	reading, _ := k.read()
	view := k.opts.Pin()
	defer view.Release()
	for _, token := range tokens {
		if k.letsLapse(token) {
			continue
		}
		life, live := auth.LifeOf(view, token)
		// A file that lags may not know of a token yet. The log passes over one that has ended.
		if !live || auth.EndsBefore(view, token, reading.Now+life*3/4) {
			k.uses.note(token)
		}
	}
	return k.shortestPeriod(tokens)
}
