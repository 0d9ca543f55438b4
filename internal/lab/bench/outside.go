package bench

// Faults in a running cluster, which hooks or somebody else make and a run only sees.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// awayAfter is how long a replica says nothing before it counts as away.
const awayAfter = 500 * time.Millisecond

// outsideOutage sees the victim leave and return.
func (r *run) outsideOutage(ctx context.Context) error {
	if r.AwayHook == "" || r.Copy != 0 {
		if _, err := r.awaitAbsence(ctx); err != nil {
			return err
		}
		return r.awaitReturn(ctx)
	}
	err := r.hook(ctx, r.AwayHook)
	if err == nil {
		err = r.sleepUntil(ctx, r.now()+r.Outage)
	}
	// Bring the replica back even if the run was interrupted.
	if err := errors.Join(err, r.hook(context.WithoutCancel(ctx), r.ReturnHook)); err != nil {
		return err
	}
	return r.awaitReturn(ctx)
}

// outsideDarkness sees the first zone leave and return.
func (r *run) outsideDarkness(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Outage+r.CatchUp)
	defer cancel()
	r.enter(Away)
	if r.result.Timeline.Away, err = r.awaitAbsence(ctx); err != nil {
		return fmt.Errorf("wait for the zone of %s to go dark: %w", r.victim.Name, err)
	}
	if err := r.awaitReturn(ctx); err != nil {
		return fmt.Errorf("wait for %s to return: %w", r.victim.Name, err)
	}
	r.result.Timeline.Returned = r.now()
	return nil
}

// present fails if the victim is silent or knows no leader.
func (r *run) present(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, awayAfter)
	defer cancel()
	status, err := r.victim.Status(ctx)
	if err == nil && status.Leader == 0 {
		return errors.New("it has no leader")
	}
	return err
}

func (r *run) awaitAbsence(ctx context.Context) (lastSeen time.Duration, err error) {
	lastSeen = r.now()
	err = cluster.Poll(ctx, func() error {
		asked := r.now()
		if r.present(ctx) != nil {
			return ctx.Err()
		}
		lastSeen = asked
		return errors.New("it is still there")
	})
	return lastSeen, err
}

func (r *run) awaitReturn(ctx context.Context) error {
	return cluster.Poll(ctx, func() error { return r.present(ctx) })
}

func (r *run) hook(ctx context.Context, command string) error {
	shell := exec.CommandContext(ctx, "sh", "-c", command)
	shell.Env = append(os.Environ(), "VICTIM="+r.victim.Endpoint)
	shell.Stdout, shell.Stderr = os.Stderr, os.Stderr
	if err := shell.Run(); err != nil {
		return fmt.Errorf("hook: %w", err)
	}
	return nil
}
