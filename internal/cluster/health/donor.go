package health

import (
	"context"
	"errors"

	"github.com/swapline/swapline/internal/storage/snapshot"
	"github.com/swapline/swapline/internal/wait"
)

// ErrDonorUnfit ends a fetch that would do better elsewhere.
var ErrDonorUnfit = errors.New("the donor is unfit, and has stopped sending")

// WatchDonor returns the context for a fetch. It ends with ErrDonorUnfit if nothing
// has arrived for a while and unfit says so. A file that keeps coming is never given up.
func WatchDonor(ctx context.Context, progress func() snapshot.Progress, unfit func() bool) (_ context.Context, stop func()) {
	const checks = 8
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		var last snapshot.Progress
		for stood := 0; wait.Sleep(ctx, stallLimit/checks); {
			now := progress()
			if stood++; now.Received != last.Received || now.Phase == snapshot.PhaseVerifying {
				last, stood = now, 0
			}
			if stood >= checks && unfit() {
				cancel(ErrDonorUnfit)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
