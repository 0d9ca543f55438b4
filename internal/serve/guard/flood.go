package guard

import "time"

// torrentUnits are a flood at any moment.
const torrentUnits = 2048

// A floodWatch notices a queue of writes that stands.
type floodWatch struct {
	// The queue has stood from since to until.
	since, until time.Time
	slow         int           // how many more of its writes were slow than quick
	took         time.Duration // by its last writes, on average
}

// observe takes a write that has just ended, and that found many of its user's ahead of it.
func (f *floodWatch) observe(began, now time.Time) {
	took := now.Sub(began)
	f.took += (took - f.took) / floodUnits
	if took < slowWrite {
		f.slow--
	} else {
		f.slow = min(f.slow+1, torrentUnits)
	}
	if f.slow < 0 || began.Sub(f.until) > max(took, f.took) {
		f.since, f.slow = now, 0
	}
	f.until = now
}

// floods judges a user who has so many units under way.
func (f *floodWatch) floods(units int, now time.Time) bool {
	stood := f.until.Sub(f.since)
	return units >= torrentUnits || stood >= floodTime && now.Sub(f.until) < floodTime
}
