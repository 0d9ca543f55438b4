package replica

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// tidyInterval is how often a replica considers defragmenting.
	tidyInterval = 10 * time.Second
	// tidyBackoff follows a failed attempt, which most likely found the disk too full.
	tidyBackoff = 5 * time.Minute
)

// tidy defragments the file whenever that is worthwhile. Members take turns,
// so that a majority's disks are never busy with it at once.
func (r *Replica) tidy(ctx context.Context) {
	for pause := tidyInterval; wait.Sleep(ctx, pause/2+rand.N(pause)); {
		pause = tidyInterval
		if !r.reads.CaughtUp() || !r.store.Backend.Fragmented() {
			continue
		}
		if err := r.defragmentInTurn(ctx); err != nil && ctx.Err() == nil {
			r.config.Logger.Warn("automatic defragmentation failed", "error", err)
			pause = tidyBackoff
		}
	}
}

func (r *Replica) defragmentInTurn(ctx context.Context) error {
	if r.node != nil {
		release, ok := r.node.TakeTurn(ctx)
		if !ok {
			return nil
		}
		defer release()
	}
	return r.store.Backend.Defragment(ctx)
}
