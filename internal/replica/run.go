package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/wait"
)

// Run serves until ctx ends or the replica cannot go on, and then closes it.
// A leader hands over before it stops.
func (r *Replica) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	r.start(&tasks)
	select {
	case <-ctx.Done():
		r.shutdown.HandOver()
		r.shutdown.settle()
		r.role.Drained(r.life)
		r.stop(nil)
	case <-r.life.Done():
	}
	tasks.Wait()
	r.sifter.Close()
	if r.audit.Close(); r.follower != nil {
		r.follower.Close()
	}
	r.reads.Drain()
	r.writes.Drain()
	if cause := context.Cause(r.life); !errors.Is(cause, context.Canceled) {
		return r.close(cause)
	}
	return r.close(nil)
}

// start starts every goroutine that lasts as long as the replica.
func (r *Replica) start(tasks *sync.WaitGroup) {
	start := func(task func(context.Context)) { tasks.Go(func() { task(r.life) }) }
	vital := func(task func(context.Context) error) {
		start(func(ctx context.Context) { r.stop(task(ctx)) })
	}
	vital(func(ctx context.Context) error { return r.store.Applier.Run(ctx, r.observer) })
	if r.node != nil {
		vital(r.runRaft)
	} else {
		vital(r.runFollower)
	}
	for _, listener := range r.port.Listeners() {
		tasks.Go(func() {
			if err := r.port.Serve(listener); err != nil {
				r.stop(err)
			}
		})
	}
	vital(func(ctx context.Context) error {
		return r.store.ScrubLog(ctx, func() bool { return r.Duties().Vital() != "" })
	})
	start(r.monitor.Run)
	start(r.leases.Renewals.Renewer.Run)
	start(r.leases.Holders.Run)
	start(r.leases.TTLs.Run)
	start(r.watches.Run)
	start(func(ctx context.Context) { r.watches.Tend(ctx, r.borrower, r.config.ElectionTimeout) })
	start(r.audit.Run)
	if r.config.AuditInterval == 0 && !r.store.Partial() {
		start(r.sampler.Run)
	}
	start(r.housekeeper.CatchUp)
	start(r.housekeeper.Run)
	start(r.quota.Run)
	start(r.regions.Run)
	start(r.replacements.Run)
	if r.node == nil && r.config.neverVotes() == "" {
		start(r.role.AwaitPlace)
	}
	if r.notesVotes() {
		start(func(ctx context.Context) { join.KeepVoteNote(ctx, r.config.VoteNotes, r.config.Follow, r.store) })
	}
	if r.store.Partial() {
		start(func(ctx context.Context) { r.watches.ServeOutside(ctx, r.borrower.AskOutside) })
	}
	start(r.migration.Local().Run)
	if r.archiver != nil {
		start(r.archiver.Run)
	}
	if r.node != nil {
		start(r.writes.RunJobs)
		start(r.leases.Expiry.Timers.Run)
		start(r.leases.Expiry.BorrowTimers)
		start(r.leases.Expiry.Excuses.Run)
		start(r.leases.Expiry.Redials.Run)
	}
}

func (r *Replica) runRaft(ctx context.Context) error {
	if err := r.regions.Vet(ctx, r.config.Follow); err != nil {
		return err
	}
	err := r.node.Run(ctx)
	if errors.Is(err, raftnode.ErrRemoved) {
		r.members.Drain(ctx)
	}
	return err
}

// runFollower feeds a read replica, which meanwhile watches for an empty store in its voters' places.
func (r *Replica) runFollower(ctx context.Context) error {
	if err := r.regions.Vet(ctx, r.config.Follow); err != nil {
		return err
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() { r.outpost.Run(ctx) })
	return r.follower.Run(ctx)
}

// resign stops a replica whose state is wrong, so that it rejoins with the majority's.
// It raises no alarm: the others' state is right, and they must go on without it.
func (r *Replica) resign(doubt *store.Doubt) {
	r.outvoted.Store(true)
	r.shutdown.HandOver()
	wait.Sleep(r.life, resignBeats*r.config.HeartbeatInterval)
	r.stop(doubt)
}

// close frees everything, and returns what the caller should make of cause.
func (r *Replica) close(cause error) error {
	r.port.Close()
	if r.archiver != nil {
		_ = r.archiver.Close()
	}
	r.network.Close()
	if err := r.store.Close(); err == nil {
		r.store.Seal()
	} else if cause == nil {
		cause = err
	}
	if r.role != nil {
		cause = r.role.Conclude(cause)
	}
	return r.release(r.store.Dir, cause)
}

// release unlocks the data directory, after setting the disk aside if cause casts doubt on it.
func (r *Replica) release(dir *datadir.Dir, cause error) error {
	defer dir.Close()
	if errors.Is(cause, join.ErrContested) || errors.Is(cause, join.ErrNewRole) {
		return fmt.Errorf("%w: %w", ErrRejoin, cause)
	}
	if !store.Doubted(cause) {
		return cause
	}
	r.config.Logger.Error("this disk cannot be trusted: quarantining it and rejoining",
		"reason", cause, "keptAt", dir.Doubted())
	if err := store.SetAside(dir, cause); err != nil {
		return fmt.Errorf("quarantine the disk (%s): %w", cause.Error(), err)
	}
	return ErrRejoin
}
