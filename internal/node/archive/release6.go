package archive

// Release 6 never let a name's time fall. After its clock was set back, it dated each file a millisecond after the
// last, until the clock had caught up. Only the points in those files show the step.

import (
	"context"
	"time"
)

// requireNoHiddenStep fails if such files, after those of a time, show that the clock was set back past that.
func (r *reading) requireNoHiddenStep(ctx context.Context, era eraID, when time.Time) error {
	var readings []time.Time
	var before file
	written, shown := r.files.inOrder(era), false
	for _, f := range written {
		heldUp := f.end.Time.Sub(before.end.Time) == time.Millisecond
		shown = shown && heldUp
		if heldUp && !shown && f.end.Time.After(when) && f.after < f.end.Index {
			points := r.pointTimes(ctx, f)
			for _, at := range points {
				if setBack(before.end.Time, at) {
					readings = append(readings, at)
				}
			}
			shown = len(points) > 0 // one file speaks for the whole run of them
		}
		readings, before = append(readings, f.end.Time), f
	}
	for _, doubt := range doubtsIn(readings) {
		if doubt.has(when) {
			return doubt.refusal(chain(written).lastBy(when))
		}
	}
	return context.Cause(ctx)
}

// pointTimes returns none for a file that is damaged. An outage of the source ends ctx.
func (r *reading) pointTimes(ctx context.Context, f file) (times []time.Time) {
	content, err := r.changes(ctx, f)
	if err != nil {
		return nil
	}
	for _, s := range content.stretches {
		if s.noted {
			times = append(times, s.point.Time)
		}
	}
	return times
}
