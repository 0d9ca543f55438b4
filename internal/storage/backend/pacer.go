package backend

import "time"

const (
	// stallAfter is the wait for one step that shows the disk to be saturated.
	stallAfter = 10 * time.Millisecond
	// headroom is how much slower than the disk staging then goes.
	headroom = 1.15
	// maxInterval leaves staging 100 MiB/s at least. Waits that pacing cannot
	// cure, for a processor for one, would otherwise slow it without end.
	maxInterval = 20 * time.Millisecond
	// maxPacedTime is the longest that pacing alone makes a file take. A longer
	// transfer costs more than it spares: the sender's file grows under its pin,
	// and all that is written meanwhile must be kept and replayed.
	maxPacedTime = 16 * time.Second
	// speedUp shortens the interval after each step, to find the limit again.
	speedUp = 0.998
)

// A pacer keeps staging just under the rate that the disk sustains.
//
// Small steps are enough on a disk that is merely busy. A volume with a rate
// limit takes a whole period's allowance at once, though, and then holds every
// write for the rest of the period, the syncs of any log on it included. So
// after a stall the steps are spread out evenly. Times count from the start.
type pacer struct {
	size      int64         // of the file
	interval  time.Duration // between two steps; zero until the first stall
	due       time.Duration // when the last step was allowed to end
	lastStall time.Duration
	steps     int // since lastStall
}

// pause returns how long to rest after a step that waited for the disk from
// began until now.
func (p *pacer) pause(began, now time.Duration) time.Duration {
	p.steps++
	if now-began > stallAfter {
		mean := (now - p.lastStall) / time.Duration(p.steps)
		p.interval = min(time.Duration(float64(mean)*headroom), maxInterval, maxPacedTime/time.Duration(p.size/writeBackStep+1))
		p.lastStall, p.steps = now, 0
	}
	p.interval = time.Duration(float64(p.interval) * speedUp)
	p.due = max(p.due+p.interval, now)
	return p.due - now
}
