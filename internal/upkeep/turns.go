package upkeep

import (
	"cmp"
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
	// looked is when Tend last ran.
	looked time.Time
}

// Tend has the leader delete each key whose turn has not been taken for turnLimit. Time in a job does not count, as none can be taken then.
func (t *Turns) Tend(ctx context.Context) error {
	known, passed := t.since, time.Since(t.looked)
	if t.since, t.looked = nil, time.Now(); !t.Leading() {
		return nil
	}
	view := t.Store.Backend.Pin()
	turns, err := state.UntakenTurns(ctx, view)
	job, jobErr := state.JobIn(view)
	if view.Release(); len(turns) == 0 || jobErr != nil {
		return cmp.Or(err, jobErr)
	}
	t.since = map[state.Turn]time.Time{}
	var lapses errgroup.Group
	lapses.SetLimit(lapsesAtOnce)
	for _, turn := range turns {
		since, found := known[turn]
		if !found {
			since = time.Now()
		} else if job != 0 {
			since = since.Add(passed)
		} else { // another chore may have waited out a whole job
			since = since.Add(max(passed-2*choreInterval, 0))
		}
		if t.since[turn] = since; job == 0 && time.Since(since) >= turnLimit {
			lapses.Go(func() error { return t.Propose(ctx, turn.Lapse()) })
		}
	}
	return lapses.Wait()
}
