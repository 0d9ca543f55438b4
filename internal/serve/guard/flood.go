package guard

import "time"

const (
	// A flood is a queue that stands: for floodTime, each write that finds floodUnits of its user's under way takes over slowWrite.
	floodUnits = 64
	floodTime  = 200 * time.Millisecond
	slowWrite  = 10 * time.Millisecond
	// torrentUnits are one at any moment.
	torrentUnits = 2048
	// pardonTime, or that of basesPerProbe writes in a row, follows a bound that proved to hold back no flood.
	pardonTime = time.Second
)

// A floodWatch tells a flood from a heavy load. A flood sends as fast as it is answered, so it has as many writes
// outstanding when it is held back. A load comes at its own rate, and would pile up for as long as it is held back.
type floodWatch struct {
	// The queue has stood from since to until, with at most peak units of one user's.
	since, until time.Time
	peak         int
	took         time.Duration // by the last of its writes
	pardonEnds   time.Time
}

// observe takes a write that has just ended, and that found so many units ahead of it.
func (f *floodWatch) observe(began, now time.Time, ahead int) {
	if f.took = now.Sub(began); f.took < slowWrite || began.Sub(f.until) > f.took || now.Before(f.pardonEnds) {
		f.since, f.peak = now, 0
	}
	f.until, f.peak = now, max(f.peak, ahead)
}

// floods judges a user who has so many units under way.
func (f *floodWatch) floods(units int, now time.Time) bool {
	stood := f.until.Sub(f.since)
	return units >= torrentUnits || stood >= floodTime && now.Sub(f.until) < floodTime && now.After(f.pardonEnds)
}

// pardons reports whether a user who is held back, with so many units outstanding, is a load after all.
func (f *floodWatch) pardons(units int) bool {
	if units <= f.peak+f.peak/4+floodUnits || units >= torrentUnits {
		return false
	}
	*f = floodWatch{pardonEnds: time.Now().Add(max(pardonTime, basesPerProbe*f.took))}
	return true
}
