package bench

// Faults in a running cluster, which hooks or somebody else make and a run only sees.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// awayAfter is how long a replica says nothing before it counts as away.
const awayAfter = 500 * time.Millisecond

// runsHooks reports whether this copy makes the fault. Any other only sees it.
func (r *run) runsHooks() bool { return r.AwayHook != "" && r.Copy == 0 }

// outsideOutage sees the victim leave and return.
func (r *run) outsideOutage(ctx context.Context) error {
	_, err := r.seeOutage(ctx)
	return err
}

// outsideDarkness sees the first zone leave and return.
func (r *run) outsideDarkness(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Outage+r.CatchUp)
	defer cancel()
	r.enter(Away)
	if r.result.Timeline.Away, err = r.seeOutage(ctx); err != nil {
		return err
	}
	r.result.Timeline.Returned = r.now()
	return nil
}

// seeOutage returns once the victims are back, with the time at which they were last seen before they left.
func (r *run) seeOutage(ctx context.Context) (lastSeen time.Duration, err error) {
	lastSeen, err = r.seeLeave(ctx)
	if r.runsHooks() {
		if err == nil {
			err = r.sleepUntil(ctx, lastSeen+r.Outage)
		}
		// Bring the replicas back even if the run was interrupted.
		err = errors.Join(err, runHook(context.WithoutCancel(ctx), r.ReturnHook, r.victims()...))
	}
	if err != nil {
		return lastSeen, err
	}
	if err := cluster.Poll(ctx, func() error { return present(ctx, r.victim) }); err != nil {
		return lastSeen, fmt.Errorf("wait for %s to return: %w", r.victim.Name, err)
	}
	return lastSeen, nil
}

// outsideLeaderFailure sees the leader leave. It stays away until the run is over.
func (r *run) outsideLeaderFailure(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.CatchUp)
	defer cancel()
	r.enter(Away)
	r.leaderAway = r.runsHooks()
	r.result.Timeline.Away, err = r.seeLeave(ctx)
	return err
}

// bringLeaderBack leaves a running cluster whole for the next run.
func (r *run) bringLeaderBack(ctx context.Context) error {
	if !r.leaderAway {
		return nil
	}
	return runHook(context.WithoutCancel(ctx), r.ReturnHook, r.victim)
}

// seeLeave waits until the victim has gone, and returns when it was last seen.
// A hook may take far longer than its effect.
func (r *run) seeLeave(ctx context.Context) (lastSeen time.Duration, _ error) {
	if r.runsHooks() {
		if err := r.sleepUntil(ctx, r.momentToFail()); err != nil {
			return 0, err
		}
	}
	hooks, ctx := errgroup.WithContext(ctx)
	lastSeen = r.now()
	if r.runsHooks() {
		hooks.Go(func() error { return runHook(ctx, r.AwayHook, r.victims()...) })
	}
	err := cluster.Poll(ctx, func() error {
		asked := r.now()
		if present(ctx, r.victim) != nil {
			return ctx.Err()
		}
		lastSeen = asked
		return fmt.Errorf("%s is still there", r.victim.Name)
	})
	return lastSeen, cmp.Or(hooks.Wait(), err)
}

// present fails if the replica is silent or knows no leader.
func present(ctx context.Context, replica *testbed.Replica) error {
	ctx, cancel := context.WithTimeout(ctx, awayAfter)
	defer cancel()
	status, err := replica.Status(ctx)
	if err == nil && status.Leader == 0 {
		return errors.New("it has no leader")
	}
	return err
}

func (r *run) restartByHooks(ctx context.Context, replica *testbed.Replica) error {
	stopErr := runHook(ctx, r.AwayHook, replica)
	if err := errors.Join(stopErr, runHook(context.WithoutCancel(ctx), r.ReturnHook, replica)); err != nil {
		return err
	}
	return r.awaitRestart(ctx, replica)
}

// noteProcesses lets awaitRestart tell a new process from the one that ran at the start.
func (r *run) noteProcesses(ctx context.Context) (err error) {
	r.firstProcesses = map[*testbed.Replica]float64{}
	for _, replica := range r.bed.Replicas {
		if r.firstProcesses[replica], err = replica.StartedAt(ctx); err != nil {
			return err
		}
	}
	return nil
}

// awaitRestart waits until a new process of the replica serves.
func (r *run) awaitRestart(ctx context.Context, replica *testbed.Replica) error {
	for {
		startedAt, err := replica.StartedAt(ctx)
		if err == nil && startedAt != r.firstProcesses[replica] && replica.Serves(ctx) {
			return nil
		}
		if err := r.sleepUntil(ctx, r.now()+scrapeInterval); err != nil {
			return fmt.Errorf("wait for %s to be restarted: %w", replica.Name, err)
		}
	}
}

// runHook runs the command for each of the replicas, all at once.
func runHook(ctx context.Context, command string, replicas ...*testbed.Replica) error {
	var shells errgroup.Group
	for _, replica := range replicas {
		shell := exec.CommandContext(ctx, "sh", "-c", command)
		shell.Env = append(os.Environ(), "VICTIM="+replica.Endpoint)
		shell.Stdout, shell.Stderr = os.Stderr, os.Stderr
		shells.Go(shell.Run)
	}
	if err := shells.Wait(); err != nil {
		return fmt.Errorf("hook: %w", err)
	}
	return nil
}
