package write

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeLimitCountsFromTheEndOfAJob(t *testing.T) {
	const limit = 7 * time.Second
	for busy, want := range map[time.Duration]time.Duration{-time.Hour: limit, 20 * time.Second: 20*time.Second + limit, time.Hour: limit + jobsLimit} {
		synctest.Test(t, func(t *testing.T) {
			opened := time.Now()
			ctx, stop := withLimit(t.Context(), opened, limit, func() time.Time { return opened.Add(min(busy, time.Since(opened))) })
			defer stop()
			if <-ctx.Done(); time.Since(opened) != want {
				t.Errorf("with a command of %v it ended after %v, want %v", busy, time.Since(opened), want)
			}
		})
	}
}
