package rpc

import (
	"testing"
	"time"
)

func TestOnlyLastingOverloadIsRefused(t *testing.T) {
	var l lapTimer
	now := time.Now()
	// lap makes ten passes, and counts those that refuse.
	lap := func(length time.Duration) (refusing int) {
		for range 10 {
			if l.beginPass(now) {
				refusing++
			}
			now = now.Add(length / 10)
			l.endPass(now, 100, 1000, true)
		}
		return refusing
	}
	const ms = time.Millisecond
	for i, step := range []struct {
		length time.Duration
		want   int
	}{
		{time.Minute, 0}, {900 * ms, 0}, {10 * ms, 0}, // a pause, and its backlog
		{200 * ms, 0}, {200 * ms, 0}, {200 * ms, 0}, // busy
		{500 * ms, 0}, {500 * ms, 0}, {500 * ms, 4}, {200 * ms, 4}, // overloaded
		{100 * ms, 0}, {100 * ms, 0}, {100 * ms, 0}, {100 * ms, 0}, {100 * ms, 0},
		{100 * ms, 0}, {100 * ms, 0}, {100 * ms, 0}, {100 * ms, 0}, {100 * ms, 0},
		{200 * ms, 0}, // only busy again
	} {
		if got := lap(step.length); got != step.want {
			t.Errorf("lap %d, of %v: %d passes refused, want %d", i, step.length, got, step.want)
		}
	}
}
