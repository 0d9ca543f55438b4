package guard

import "time"

// torrentUnits are a flood at any moment.
const torrentUnits = 2048

// A floodWatch tells a flood from a heavy load. A flood sends as fast as it is answered, so it has as many writes
// outstanding when it is held back. A load comes at its own rate, and would pile up for as long as it is held back.
type floodWatch struct {
	// The queue has stood from since to until, with at most peak units of one user's.
	since, until time.Time
	slow         int // how many more of its writes were slow than quick
	peak         int
	took         time.Duration // by its last writes, on average
	// usual is about what a write takes with no queue ahead of it.
	usual      time.Duration
	unsampled  int
	pardonEnds time.Time
}

// observe takes a write that has just ended, and that found so many units ahead of it.
func (f *floodWatch) observe(began, now time.Time, ahead int) {
	took := now.Sub(began)
	if f.took += (took - f.took) / floodUnits; took < slowWrite {
		f.slow--
	} else {
		f.slow = min(f.slow+1, torrentUnits)
	}
	if f.slow < 0 || began.Sub(f.until) > max(took, f.took) || now.Before(f.pardonEnds) {
		f.since, f.slow, f.peak = now, 0, 0
	}
	f.until, f.peak = now, max(f.peak, ahead)
}

// samples reports whether to time a write that has little ahead of it.
func (f *floodWatch) samples() bool {
	const oneIn = 8
	f.unsampled++
	return f.unsampled%oneIn == 1
}

// noteUsual takes such a write's time. A slow one counts for little, since a flood elsewhere may be the cause.
func (f *floodWatch) noteUsual(took time.Duration) {
	const quickWeight, slowWeight = 4, 256
	switch {
	case f.usual == 0:
		f.usual = took
	case took < f.usual:
		f.usual += (took - f.usual) / quickWeight
	default:
		f.usual += (took - f.usual) / slowWeight
	}
}

// floods judges a user who has so many units under way.
func (f *floodWatch) floods(units int, now time.Time) bool {
	stood := f.until.Sub(f.since)
	return units >= torrentUnits || stood >= floodTime && now.Sub(f.until) < floodTime && now.After(f.pardonEnds)
}

// standsOut reports whether a user's units are enough to have made the queue, beside the others' that are under way.
// They are not if the others get as many done within smallShare. Holding back one of many equals would spare nobody.
func (f *floodWatch) standsOut(units, others int) bool {
	return time.Duration(units)*max(f.took, slowWrite) > time.Duration(others)*smallShare
}

// pardons reports whether a user who is held back, with so many units outstanding, is a load after all. One that made
// writes slow is not: a flood whose client is short of processors piles up too.
func (f *floodWatch) pardons(units int, by *bound) bool {
	if units <= f.peak+f.peak/4+floodUnits || units >= torrentUnits || by.blames(f.took) || f.usual > 0 && f.took > (slowdown+1)*f.usual {
		return false
	}
	*f = floodWatch{usual: f.usual, took: f.took, pardonEnds: time.Now().Add(max(pardonTime, basesPerProbe*f.took))}
	return true
}
