package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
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
	c := r.config
	self := upkeep.Replica{Store: r.store, Leading: r.leading, Propose: r.proposeChore, Logger: c.Logger, Metrics: c.Metrics}
	r.quota = upkeep.NewQuota(self, c.Quota, c.KeepAllHistory)
	r.audit = upkeep.NewAudit(self, upkeep.AuditOptions{
		Interval: c.AuditInterval, Build: r.build, Resign: r.resign, Withdraw: func() { r.watches.MoveAll(ErrDisputed) },
		AnyDisputed: func() bool { return r.node != nil && r.node.AnyDisputed() },
		Cleared:     func() uint64 { return r.node.Cleared() },
		Attached:    func() bool { return r.follower.Attached() },
		Ballots:     func(own raftnode.Ballot) (map[uint64]raftnode.Ballot, []uint64) { return r.source.Ballots(own) },
	})
	metric.In(c.Metrics).GaugeFunc("swapline_kept_directories", "Directories under kept/, which only an operator may delete.",
		func() float64 { return float64(len(r.store.Dir.Kept())) })
	r.upgrade = upkeep.NewUpgrade(self, r.Survey, c.HoldVersion)
	r.Times.Store = r.store
	r.Times.InTouch = func() bool { return r.node != nil && r.health.Following() }
	r.Times.AskOthers = func(ctx context.Context, take func(time.Time, []byte)) {
		for _, a := range r.askOthers(ctx, peer.CallTimeline) {
			if a.err == nil {
				take(a.at, a.reply)
			}
		}
	}
	r.chores = []chore{
		r.publish, r.upgrade.Tend, r.quota.Tend, upkeep.NewRetention(self, c.CompactPeriod, c.CompactRevisions).Tend, r.audit.Tend,
		self.NameStore, r.Times.Tend,
	}
	if c.readReplica && !r.Partial() { // the list is of disks that a store could be restored from
		commit := func(ctx context.Context, command state.Command) state.Result { return r.writes.Commit(ctx, command) }
		r.chores = append(r.chores, upkeep.Enrolment{Replica: self, Name: c.Name, URL: c.PeerURLs[0], Commit: commit}.Tend)
	}
}

// build names the code that applies this replica's entries and stores them.
func (r *Replica) build() string { return fmt.Sprint(r.config.Version, " ", compat.Newest) }

// resign stops a replica whose state is wrong, so that it rejoins with the majority's.
// It raises no alarm: the others' state is right, and they must go on without it.
func (r *Replica) resign(doubt *store.Doubt) {
	r.outvoted.Store(true)
	r.HandOver()
	wait.Sleep(r.life, 3*r.config.HeartbeatInterval) // for its ballot to go out, so that the others report it too
	r.stop(doubt)
}

func (r *Replica) proposeChore(ctx context.Context, command state.Command) error {
	return r.writes.ProposeChore(ctx, command)
}

func (r *Replica) keepHouse(ctx context.Context) {
	for pause := catchUpPause; wait.Beat(ctx, pause); {
		chores := r.chores
		if r.store.Disputed() {
			r.watches.MoveAll(ErrDisputed) // any that came in as the dispute began
			chores = []chore{r.audit.Tend}
		} else if !r.reads.CaughtUp() {
			continue
		} else if r.Outdated() {
			chores = []chore{r.upgrade.Tend}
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
	if err := dir.EndConcession(); err != nil {
		r.config.Logger.Warn("cannot delete the file that concedes a dispute", "error", err)
	}
	if dir.Doubted().Exists() {
		if err := dir.ReleaseDoubted(r.store.History()); err != nil {
			r.config.Logger.Warn("cannot dispose of the disk that was set aside", "error", err)
		}
	}
	if kept := dir.Kept(); len(kept) > 0 {
		r.config.Logger.Warn("files that may hold data found nowhere else are kept until an operator deletes them", "paths", kept)
	}
}
