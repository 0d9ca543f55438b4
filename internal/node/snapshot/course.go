package snapshot

import (
	"errors"
	"math"
	"time"
)

// errNewCourse ends a connection so that the transfer can be resumed with another request.
var errNewCourse = errors.New("the rest is to be sent in another form")

// firstDetour is how much comes whole after an outline could not be filled in. Each later detour is twice as long.
const firstDetour = 1 << 20

// A course decides how much of one image is asked for as a difference.
//
// Filling in an outline from memory costs less than receiving the extent, on any link. From a
// disk it competes with the writing, and then wins only if the link is slower still.
// So if the old file has to be read from disk, both ways are timed and the quicker is kept.
type course struct {
	// wholeUntil is the offset before which no outlines are wanted.
	wholeUntil int64
	detours    int

	// differenceRate, in bytes a second, is set while the other way is on trial.
	differenceRate float64
	decided        bool
	sample         sample
}

// A sample is a stretch of one connection, in which the image has come in one form.
type sample struct {
	began    time.Time
	offset   int64
	diskWait time.Duration // of the basis
}

// detour has the image come whole for a while from an offset, where the old file has failed it.
func (c *course) detour(offset int64) {
	const endless = 40 // doublings, which no file outlasts
	c.wholeUntil, c.detours = offset+firstDetour<<min(c.detours, endless), c.detours+1
}

// reason explains the change that review has just asked for.
func (c *course) reason() string {
	if c.decided {
		return "the difference was quicker than whole extents"
	}
	return "the old file is not in memory, so whole extents may be quicker"
}

// review is told of each piece that has been written, and reports whether to ask for the rest anew.
func (c *course) review(now sample, outlined bool, trial time.Duration) (changed bool) {
	onTrial := c.differenceRate > 0
	if c.decided || !outlined && !onTrial {
		c.sample = sample{}
		return false
	}
	if c.sample.began.IsZero() {
		c.sample = now
	}
	start, took := c.sample, now.began.Sub(c.sample.began)
	if took < trial {
		return false
	}
	c.sample = sample{}
	rate := float64(now.offset-start.offset) / took.Seconds()
	if onTrial {
		if c.decided = true; rate > c.differenceRate {
			return false
		}
		c.wholeUntil = 0
		return true
	}
	if now.diskWait-start.diskWait < took/2 {
		return false
	}
	c.differenceRate, c.wholeUntil = rate, math.MaxInt64
	return true
}
