package wait

import (
	"context"
	"time"
)

var started = time.Now()

// Beat is Sleep until the process's age is next a multiple of period. Periodic
// work that uses it shares its wake-ups, which are most of what an idle replica costs.
func Beat(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilBeat(period)) }

// UntilBeat returns how long Beat would sleep.
func UntilBeat(period time.Duration) time.Duration {
	past := (time.Since(started)%period + period) % period // a test's clock may be before the start
	return period - past
}
