package upkeep

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/state"
)

// lapsesAtOnce share a commit, so that a dead replica's many waiters do not hold up the other chores.
const lapsesAtOnce = 64

// Turns passes on the locks and elections whose next holder's call has died with its replica.
type Turns struct {
	Replica
	since map[state.Turn]time.Time
}

// Tend has the leader delete each key whose turn has not been taken for turnLimit.
func (t *Turns) Tend(ctx context.Context) error {
	known := t.since
	if t.since = nil; !t.Leading() {
		return nil
	}
	view := t.Store.Backend.Pin()
	turns, err := state.UntakenTurns(ctx, view)
	if view.Release(); len(turns) == 0 {
		return err
	}
	t.since = map[state.Turn]time.Time{}
	var lapses errgroup.Group
	lapses.SetLimit(lapsesAtOnce)
	for _, turn := range turns {
		since, found := known[turn]
		if !found {
			since = time.Now()
		}
		if t.since[turn] = since; time.Since(since) >= turnLimit {
			lapses.Go(func() error { return t.Propose(ctx, turn.Lapse()) })
		}
	}
	return lapses.Wait()
}
