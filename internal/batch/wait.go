package batch

import (
	"context"
	"time"
)

// A Wait is how long a request has waited before it joined a batch, which counts against its deadline at every later
// stop. It is coarse, so that it fits four bits and most requests of a batch have the same.
type Wait uint8

const (
	waitStep = 200 * time.Millisecond
	// LongestWait stands for any longer one too.
	LongestWait Wait = 15
)

// WaitOf rounds a time down.
func WaitOf(d time.Duration) Wait { return Wait(min(d/waitStep, time.Duration(LongestWait))) }

// Duration returns the least time that w stands for.
func (w Wait) Duration() time.Duration { return time.Duration(w) * waitStep }

type waitKey struct{}

// WithWait returns a context for requests that have waited so long at another replica.
func WithWait(ctx context.Context, w Wait) context.Context {
	return context.WithValue(ctx, waitKey{}, w)
}

// WaitedFor returns the wait that ctx was given, or zero.
func WaitedFor(ctx context.Context) Wait {
	w, _ := ctx.Value(waitKey{}).(Wait)
	return w
}
