package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/wait"
)

const (
	periodicTaskInterval = time.Second
	catchUpPause         = 10 * time.Millisecond
)

// periodicTask is background work that is tried once a second on a replica that has caught up.
type periodicTask func(context.Context) error

// A housekeeper brings the replica up to date after a start, and then runs its periodic tasks.
type housekeeper struct {
	store         *store.Store
	reads         *read.Reader
	periodicTasks []periodicTask
	logger        *slog.Logger
}

func (h *housekeeper) run(ctx context.Context) {
	for pause := catchUpPause; wait.Beat(ctx, pause); {
		if !h.reads.CaughtUp() {
			continue
		}
		pause = periodicTaskInterval
		for _, periodicTask := range h.periodicTasks {
			if err := periodicTask(ctx); err != nil && ctx.Err() == nil {
				h.logger.Warn("background work failed, and will be tried again", "error", err)
			}
		}
	}
}

// catchUp runs read rounds until one finds this replica up to date, in case
// no client asks for one. From then on, it has no use for a disk that was set aside.
func (h *housekeeper) catchUp(ctx context.Context) {
	for !h.reads.AwaitRound(batch.Prompt).Here {
		if !wait.Sleep(ctx, catchUpPause) {
			return
		}
	}
	h.logger.Info("caught up and serving", "index", h.store.Applier.Applied())
	dir := h.store.Dir
	if dir.Doubted().Exists() {
		if err := dir.ReleaseDoubted(h.store.Applier.Applied()); err != nil {
			h.logger.Warn("cannot dispose of the disk that was set aside", "error", err)
		}
	}
	if kept := dir.Kept(); len(kept) > 0 {
		h.logger.Warn("files that may hold data found nowhere else are kept until an operator deletes them", "paths", kept)
	}
}
