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
		length     time.Duration
		laps, want int // of the last
	}{
		{time.Minute, 1, 0}, {900 * ms, 1, 0}, {10 * ms, 1, 0}, // a pause, and its backlog
		{200 * ms, 10, 0},                                    // busy
		{500 * ms, 2, 0}, {500 * ms, 1, 5}, {500 * ms, 1, 8}, // overloaded, and more is refused
		{500 * ms, 1, 9}, {120 * ms, 1, 9}, {120 * ms, 3, 5}, // until laps are short
		{120 * ms, 30, 0}, {200 * ms, 10, 0}, // only busy again
	} {
		var got int
		for range step.laps {
			got = lap(step.length)
		}
		if got != step.want {
			t.Errorf("step %d, laps of %v: %d passes refused, want %d", i, step.length, got, step.want)
		}
	}
}
