package upkeep

import (
	"context"
	"sync"

	"github.com/swapline/swapline/internal/wait"
)

// A Chore is background work that is tried about once a second.
type Chore func(context.Context) error

// A Housekeeper does the chores of a replica that has caught up.
type Housekeeper struct {
	Replica Replica
	Chores  []Chore
	// Times has a goroutine of its own, since a chore may wait for seconds.
	Times *Timekeeper
	// Audit is the only chore during a hash mismatch, and Upgrade the only one while the replica is Outdated.
	Audit              *Audit
	Upgrade            *Upgrade
	CaughtUp, Outdated func() bool
	// UpToDate runs a read round, and reports whether this replica could answer it from its own file.
	UpToDate func() bool
	// SetAsideFits reports whether the disks that were set aside are of this replica's history.
	SetAsideFits func() bool
}

// Run does the chores until ctx ends.
func (h *Housekeeper) Run(ctx context.Context) {
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(func() { h.noteTimes(ctx) })
	for pause := catchUpPause; wait.Beat(ctx, pause); {
		chores := h.Chores
		if h.Replica.Store.Forked() {
			h.Audit.Withdraw()
			chores = nil
		} else if h.Replica.Store.Disputed() {
			h.Audit.Withdraw() // any watchers that came in as the mismatch began
			chores = []Chore{h.Audit.Tend}
		} else if !h.CaughtUp() {
			continue
		} else if h.Outdated() {
			chores = []Chore{h.Upgrade.Tend}
		}
		pause = choreInterval
		for _, chore := range chores {
			if err := chore(ctx); err != nil && ctx.Err() == nil {
				h.Replica.Logger.Warn("background work failed, and will be tried again", "error", err)
			}
		}
	}
}

func (h *Housekeeper) noteTimes(ctx context.Context) {
	for wait.Beat(ctx, noteInterval) {
		if s := h.Replica.Store; !s.Forked() && !s.Disputed() && h.CaughtUp() && !h.Outdated() {
			h.Times.Note(ctx)
		}
	}
}

// CatchUp runs read rounds until one finds this replica up to date, in case
// no client asks for one. From then on, it has no use for a disk that was set aside.
func (h *Housekeeper) CatchUp(ctx context.Context) {
	for !h.UpToDate() {
		if !wait.Sleep(ctx, catchUpPause) {
			return
		}
	}
	h.Replica.Logger.Info("caught up and serving", "index", h.Replica.Store.Applier.Applied())
	dir := h.Replica.Store.Dir
	if err := dir.EndConcession(); err != nil {
		h.Replica.Logger.Warn("cannot delete the file that concedes a dispute", "error", err)
	}
	if dir.Doubted().Exists() {
		if err := h.releaseDoubted(); err != nil {
			h.Replica.Logger.Warn("cannot dispose of the quarantined disk", "error", err)
		}
	}
	if kept := dir.Kept(); len(kept) > 0 {
		h.Replica.Logger.Warn("files that may hold data found nowhere else are kept until an operator deletes them", "paths", kept)
	}
}

func (h *Housekeeper) releaseDoubted() error {
	disk := h.Replica.Store
	if !h.SetAsideFits() {
		return disk.Dir.KeepDoubted()
	}
	return disk.Dir.ReleaseDoubted(disk.History())
}
