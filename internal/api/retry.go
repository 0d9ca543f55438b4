package api

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// A retryPolicy says how often, and for how long, something is tried. Each is named in timing.go.
type retryPolicy struct {
	// pause lies between two tries. If longestPause is set, it doubles each time up to that.
	pause, longestPause time.Duration
	// If set, these end the tries: so many in all, or the first that fails after so long.
	tries int
	limit time.Duration
}

// retry calls try until that reports success, the policy gives up or ctx ends. It reports whether try succeeded.
// The first try is made at once, even if ctx has ended.
func retry(ctx context.Context, policy retryPolicy, try func() (done bool)) bool {
	began, pause := time.Now(), policy.pause
	for tries := 1; !try(); tries++ {
		if tries == policy.tries || policy.limit > 0 && time.Since(began) >= policy.limit {
			return false
		}
		if !wait.Sleep(ctx, pause) {
			return false
		}
		if policy.longestPause > 0 {
			pause = min(2*pause, policy.longestPause)
		}
	}
	return true
}
