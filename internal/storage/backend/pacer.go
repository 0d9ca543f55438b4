package backend

import "time"

const (
	// headroom is how much slower than the disk staging then goes.
	headroom = 1.15
	// speedUp shortens the interval after each step, to find the limit again.
	speedUp = 0.998
	// Pacing ends once the interval is this share of the safe one with no stall: the limit has gone.
	lifted = 0.6
)

// A pacer keeps staging just under the rate that the disk sustains.
//
// Small steps are enough on a disk that is merely busy. A volume with a rate
// limit takes a whole period's allowance at once, though, and then holds every
// write for the rest of the period, the syncs of any log on it included. So
// once stalls keep coming, the steps are spread out evenly. A stall by itself
// means nothing: any disk, and any thread, is held up now and then. Nor does it slow down
// for stalls that come at any pace, as on a disk that others fill. Times count from the start.
type pacer struct {
	size     int64         // of the file
	interval time.Duration // between two steps; zero while there is no pacing
	safe     time.Duration // the interval at which the disk should not stall
	due      time.Duration // when the last step was allowed to end
	spell    stallSpell
}

// A stallSpell is the steps since the end of a stall.
type stallSpell struct {
	began, stalled time.Duration
	steps          int
}

// pause returns how long to rest after a step that waited for the disk from
// began until now.
func (p *pacer) pause(began, now time.Duration) time.Duration {
	if p.spell.steps++; now-began > stallAfter {
		p.stall(began, now)
	}
	if p.interval = time.Duration(float64(p.interval) * speedUp); float64(p.interval) < lifted*float64(p.safe) {
		p.interval = 0
	}
	p.due = max(p.due+p.interval, now)
	return p.due - now
}

// stall takes note of one. A spell runs from the end of one stall to the end of another, so it spans whole periods of a rate limit.
func (p *pacer) stall(began, now time.Duration) {
	switch {
	case float64(p.interval) > float64(p.safe)/headroom: // it came under the limit, so pacing is no cure
		p.interval, p.spell = 0, stallSpell{began: now}
		return
	case p.interval > 0:
		p.interval = p.safe
	}
	took := now - p.spell.began
	if p.spell.stalled += now - began; p.spell.stalled < took/4 || p.spell.began == 0 {
		p.spell = stallSpell{began: now}
	} else if took >= judgeAfter {
		mean := took / time.Duration(p.spell.steps)
		p.safe = min(time.Duration(float64(mean)*headroom), maxInterval, maxPacedTime/time.Duration(p.size/writeBackStep+1))
		p.interval, p.spell = p.safe, stallSpell{began: now}
	}
}
