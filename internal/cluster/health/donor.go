package health

import (
	"context"
	"errors"

	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/wait"
)

// ErrDonorUnfit ends a fetch that would do better elsewhere.
var ErrDonorUnfit = errors.New("the sender is unhealthy, and has stopped sending")

// WatchDonor returns the context for a fetch. It ends with ErrDonorUnfit if the donor
// has kept the receiver waiting for a while and unfit says so. A file that is coming
// is left to the receiver's own limits: on a slow link one piece takes seconds, and
// the file holds up the donor's reports, so that it seems unfit.
func WatchDonor(ctx context.Context, progress func() snapshot.Progress, unfit func() bool) (_ context.Context, stop func()) {
	return watchDonor(ctx, progress, unfit, func() bool { return false })
}

// WatchDonor is the function of that name for a fetch from another member. One that has
// sent nothing yet and says itself that it is stalled has had its time already.
func (j *Judge) WatchDonor(ctx context.Context, progress func() snapshot.Progress, donor uint64) (_ context.Context, stop func()) {
	return watchDonor(ctx, progress, func() bool { return j.HasBetterThan(donor) }, func() bool {
		j.mu.Lock()
		defer j.mu.Unlock()
		return j.find(donor).Stalled != NoPart
	})
}

func watchDonor(ctx context.Context, progress func() snapshot.Progress, unfit, stalled func() bool) (_ context.Context, stop func()) {
	const checks = 8
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		var last snapshot.Progress
		for stood := 0; wait.Sleep(ctx, stallLimit/checks); {
			now := progress()
			if stood++; now.Received != last.Received || now.Active && now.Phase != snapshot.PhaseWaiting {
				last, stood = now, 0
			}
			if (stood >= checks || stood > 0 && now.Received == 0 && stalled()) && unfit() {
				cancel(ErrDonorUnfit)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
