package leasing

// Every keep-alive passes the leader, so one that is denied its processor costs the whole fleet its short leases.
// It still sends heartbeats and its applier still moves, so nobody takes it for stalled. But it can tell by itself:
// keep-alives queue for its applier while it uses next to no processor time. It then passes the lead on.
// A leader that is merely overloaded keeps the lead, since the next would be overloaded too.

import (
	"context"
	"log/slog"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/wait"
)

// Starvation passes on the lead of a member that gets too little processor time.
type Starvation struct {
	node   *raftnode.Node
	store  *store.Store
	writes *write.Path
	health *health.Judge
	logger *slog.Logger
}

// Run returns when ctx ends.
func (s *Starvation) Run(ctx context.Context) {
	for {
		select {
		case <-s.writes.RenewalsBeganToQueue():
		case <-ctx.Done():
			return
		}
		for s.writes.RenewalsQueue() && ctx.Err() == nil {
			if s.starved(ctx) {
				s.stepAside(ctx)
			}
		}
	}
}

// starved watches for starvedTime, unless the queue goes first.
func (s *Starvation) starved(ctx context.Context) bool {
	began, usedBefore := time.Now(), processorTime()
	for time.Since(began) < starvedTime {
		if !wait.Sleep(ctx, starvedPoll) || !s.writes.RenewalsQueue() {
			return false
		}
	}
	idle := processorTime()-usedBefore < time.Since(began)/starvedShare
	// A leader that waits for disks or for its followers is idle too, but has nothing to apply.
	hasWork := s.health.SyncTime() == 0 && s.node.Status().Committed > s.store.Applier.Applied()
	return idle && hasWork
}

func (s *Starvation) stepAside(ctx context.Context) {
	s.logger.Warn("handing over the lead, since keep-alives queue while this process gets little processor time")
	s.node.Succession.WaivePriorityFor(starvedRest)
	if err := s.node.Succession.HandOver(ctx); err != nil {
		s.logger.Warn("could not hand over the lead", "error", err)
	}
	wait.Sleep(ctx, starvedRest)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
