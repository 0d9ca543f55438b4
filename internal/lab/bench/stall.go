package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// stalls reports whether the fault stops one voter's disk for a while.
func (f Fault) stalls() bool { return f == StallFollower || f == StallLeader }

// stallDisk holds up every sync of the victim for the outage, and waits until it has caught up.
// Its clients are not told, and stay with it.
func (r *run) stallDisk(ctx context.Context) error {
	if err := r.excuse(ctx, []*testbed.Replica{r.victim}); err != nil {
		return err
	}
	if err := r.beginOutage(ctx); err != nil {
		return err
	}
	if err := r.bed.HangDisk(r.victim); err != nil {
		return err
	}
	r.profile(ctx, "stall", r.Outage)
	if err := r.sleepUntil(ctx, r.now()+r.Outage); err != nil {
		return err
	}
	r.result.Timeline.Returned = r.now()
	if err := r.bed.FreeDisk(r.victim); err != nil {
		return err
	}
	return r.awaitCatchUp(ctx)
}

func stallGates(r *Result, s Summary) []Gate {
	caughtUp := Gate{"the replica catches up", s.CatchUp > 0, describeCatchUp(s.CatchUp)}
	if r.Fault == StallLeader {
		return append(writeGates(r, s, leaderPause), caughtUp)
	}
	// A follower's catching up is among the gates of every run.
	return []Gate{{"no election", r.Elections == 0, fmt.Sprintf("%d new terms", r.Elections)}}
}

func describeCatchUp(took time.Duration) string {
	if took <= 0 {
		return "never"
	}
	return "in " + Short(took)
}
