package batch

import "context"

// Pace says what waiting for a batch would cost a request's sender.
type Pace uint8

const (
	// Prompt suits a sender that may have its next request ready, so that any
	// wait lowers its throughput.
	Prompt Pace = iota
	// Relaxed suits a sender that asks now and then, as each machine of a fleet
	// does. A short wait costs it that wait and no more.
	Relaxed
)

type paceKey struct{}

// WithPace returns a context for requests of this pace.
func WithPace(ctx context.Context, pace Pace) context.Context {
	return context.WithValue(ctx, paceKey{}, pace)
}

// PaceOf returns the pace that ctx was given, or Prompt.
func PaceOf(ctx context.Context) Pace {
	pace, _ := ctx.Value(paceKey{}).(Pace)
	return pace
}
