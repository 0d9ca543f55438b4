package fair

// A user floods if its own writes keep a queue standing further on. It then gets a window, which one rule sizes:
// each write that ends gives back its place times the target, over the time that it took. So the writes take the
// target, and the rest of the flood waits here.
//
// A flood sends as it is answered, so it has as many writes outstanding under any window. A steady load comes at its
// own rate, and may need more than the target on busy processors. Nothing else tells the two apart. So the target
// rises while the user's backlog grows, and falls back once that stands still.
// journal/decisions/load/one-queue-for-writes.md has why no fixed window does.

import "time"

const (
	// floodUnits are the fewest that can be a flood. burstUnits are one at once, before any of them has ended.
	floodUnits = 64
	burstUnits = 2048
	// extraUnits join a window in each round. Otherwise the leader, whose writes are the quickest, would get them all.
	extraUnits = 2
	// Each level has levelFactor times the target of the one below. What the top level does not carry is an overload.
	levelFactor = 4
	topLevel    = 3
	// trustedLevel is the highest that a user keeps without a window. A flood that rises slowly earns one too.
	trustedLevel = 1
	// A backlog is a load's after loadRises, which outlast a flood's client that sends what it had yet to send.
	// One of burstUnits needs half as many. It shrinks if it loses a jitterShare of its size.
	loadRises   = 4
	jitterShare = 16
	// A window leaves its user this share of its best rate. Writes that are still slow then are slow for another reason.
	keptShare = 4
)

// An account is what the queue knows of one user.
type account struct {
	user  string
	units int // under way
	// window is nil unless the user floods.
	window *window
	// level holds while it has a window, and otherwise until trustEnds.
	level     int
	trustEnds time.Time

	// delay is how long its last writes took, less the others' share of their time beyond a commit.
	// So each of many equal users accounts for little.
	delay time.Duration
	// slowFor is how much longer its writes have been slow than quick, from slowSince to endedAt, when the last ended.
	slowFor            time.Duration
	slowSince, endedAt time.Time
	// ended is the units that have been through the log since slowSince or, under a window, since countedAt.
	ended int
	// askedAt is when it was last found to be alone.
	askedAt time.Time
}

type window struct {
	units float64
	// bestRate is the most units a second that have ended, from just before it was given.
	bestRate float64
	// arrived is the units that have come since countedAt, those that were refused too.
	arrived   int
	countedAt time.Time
	// high is the largest backlog that a review has seen. A flood's only comes back to that, and a load's passes it.
	high int
	// neededAt is when it last had a backlog that lasted until a review.
	neededAt, refusedAt time.Time
	// The level stays at zero until overloadEnds. A load that is clearly under bestRate ends that.
	overloadEnds time.Time
}

// A backlog is what is known of a user's line since that was last empty. Its size includes the writes under way.
type backlog struct {
	reviewedAt time.Time
	// rises counts the last reviews, in a row, that have each found it higher than ever.
	rises int
	// peak is its largest size since reviewedAt. A client sends in fits, so only peaks are compared.
	peak int
	// low is its lowest peak since it last grew. It last grew or shrank at movedAt.
	low     int
	movedAt time.Time
}

// An ending is a write that has just ended.
type ending struct {
	units int
	took  time.Duration
	share float64
}

// target returns how long the user's writes should take.
func (a *account) target(commit time.Duration) time.Duration {
	// A load needs more for busy processors. The part that slow disks or distance add does not grow with it.
	quick := min(commit, quickCommit)
	target := quick*3/2 + leastDelay
	for range a.level {
		target *= levelFactor
	}
	return target + (commit-quick)*3/2
}

// floods is for a user that has no window.
func (a *account) floods(now time.Time) bool {
	if a.units < floodUnits || a.units >= burstUnits {
		return a.units >= burstUnits
	}
	return a.slowFor >= floodTime && now.Sub(a.endedAt) < floodTime
}

func (a *account) hold(now time.Time) {
	a.forget(now)
	a.window = &window{units: float64(a.units), countedAt: now, neededAt: now}
	if slow := a.endedAt.Sub(a.slowSince); a.slowFor >= floodTime {
		a.window.bestRate = float64(a.ended) / slow.Seconds()
	}
	a.ended = 0
}

func (a *account) release(now time.Time) {
	a.window, a.slowFor, a.slowSince, a.ended = nil, 0, now, 0
	a.level, a.trustEnds = min(a.level, trustedLevel), now.Add(trustTime)
}

func (a *account) forget(now time.Time) {
	if !now.Before(a.trustEnds) {
		a.level = 0
	}
}

// end takes a write that had a window or many ahead of it. waits says that more of the user's are waiting.
func (a *account) end(e ending, commit time.Duration, waits bool, now time.Time) {
	queued := max(e.took-commit, 0)
	delay := max(e.took-time.Duration(float64(queued)*(1-e.share)), 1)
	a.delay += (delay - a.delay) * time.Duration(min(e.units, floodUnits)) / floodUnits
	gap := now.Sub(a.endedAt)
	a.ended, a.endedAt = a.ended+e.units, now
	switch w := a.window; {
	case w == nil:
		a.forget(now)
		if delay > 2*a.target(commit)+slowMargin+time.Duration((1-e.share)*float64(sharedMargin)) {
			a.slowFor = min(a.slowFor+min(gap, floodTime/2), 2*floodTime) // one stall is not enough
		} else {
			a.slowFor -= gap
		}
		if a.slowFor < 0 || gap > 2*e.took {
			a.slowFor, a.slowSince, a.ended = 0, now, 0
		}
	case waits || delay > a.target(commit): // a window that nobody waits for has earned no more
		places := min(float64(a.target(commit))/float64(delay), 2) + min(extraUnits/w.units, 1)
		resized := w.units + float64(e.units)*(places-1)
		least := min(w.bestRate*e.took.Seconds()/keptShare, w.units+float64(e.units))
		w.units = max(resized, least, 1)
	}
}

// review sets the level of a user whose writes wait, if it is time. It reports whether it was.
func (a *account) review(b *backlog, commit time.Duration, now time.Time) (reviewed bool) {
	if now.Sub(b.reviewedAt) < max(reviewTime, 2*commit) {
		return false
	}
	w := a.window
	a.count(now)
	if b.peak > w.high {
		w.high, b.rises = b.peak, b.rises+1
	} else {
		b.rises = 0
	}
	if b.rises > 0 || b.low == 0 || b.peak < b.low-b.low/jitterShare {
		b.low, b.movedAt = b.peak, now
	}
	refused := !w.refusedAt.Before(b.reviewedAt) // those would have made it grow
	pressed := refused || b.rises > loadRises || b.rises > loadRises/2 && b.peak >= burstUnits
	switch {
	case a.endedAt.Before(b.reviewedAt): // in a stall, any window is too small
		b.movedAt = now
	case now.Before(w.overloadEnds):
	case pressed && a.level < topLevel:
		a.level, b.movedAt = a.level+1, now
	case pressed && a.delay > a.target(commit)*3/4:
		a.level, w.overloadEnds = 0, now.Add(overloadTime)
	case now.Sub(b.movedAt) >= max(standingTime, 4*commit):
		a.level = 0
	}
	b.peak, b.reviewedAt, w.neededAt = 0, now, now
	return true
}

// count takes the rates of a user with a window. Writes end in batches, so a short time would overstate them.
func (a *account) count(now time.Time) {
	w := a.window
	span := now.Sub(w.countedAt)
	if span < rateTime {
		return
	}
	if float64(w.arrived) < w.bestRate*span.Seconds()*7/8 {
		w.overloadEnds = now
	}
	w.bestRate = max(w.bestRate, float64(a.ended)/span.Seconds())
	a.ended, w.arrived, w.countedAt = 0, 0, now
}
