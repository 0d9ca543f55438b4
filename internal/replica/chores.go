package replica

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/upkeep"
	"github.com/swapline/swapline/internal/wait"
)

const (
	choreInterval = time.Second
	catchUpPause  = 10 * time.Millisecond
)

// chore is background work that is tried once a second on a replica that has caught up.
type chore func(context.Context) error

func (r *Replica) wireUpkeep() {
	self := upkeep.Replica{Store: r.store, Leading: r.leading, Commit: r.commit, Logger: r.config.Logger, Metrics: r.config.Metrics}
	r.upgrade = upkeep.NewUpgrade(self, r.Survey)
}

func (r *Replica) keepHouse(ctx context.Context) {
	chores := []chore{r.publish, r.upgrade.Tend, r.clearSpaceAlarm(), r.compactHistory(), r.callAudits()}
	for pause := catchUpPause; wait.Beat(ctx, pause); {
		if !r.reads.CaughtUp() {
			continue
		}
		pause = choreInterval
		for _, chore := range chores {
			if err := chore(ctx); err != nil && ctx.Err() == nil {
				r.config.Logger.Warn("background work failed, and will be tried again", "error", err)
			}
		}
	}
}

// catchUp runs read rounds until one finds this replica up to date, in case
// no client asks for one. From then on, it has no use for a disk that was set aside.
func (r *Replica) catchUp(ctx context.Context) {
	for !r.reads.AwaitRound(batch.Prompt).Here {
		if !wait.Sleep(ctx, catchUpPause) {
			return
		}
	}
	r.config.Logger.Info("caught up and serving", "index", r.store.Applier.Applied())
	dir := r.store.Dir
	if dir.Doubted().Exists() {
		if err := dir.ReleaseDoubted(r.store.Applier.Applied()); err != nil {
			r.config.Logger.Warn("cannot dispose of the disk that was set aside", "error", err)
		}
	}
	if kept := dir.Kept(); len(kept) > 0 {
		r.config.Logger.Warn("files that may hold data found nowhere else are kept until an operator deletes them", "paths", kept)
	}
}
