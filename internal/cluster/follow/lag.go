package follow

import "time"

// Two clocks run apart by at most one part in driftParts.
const driftParts = 1000

// lagMeter measures how long a feed's beats have queued. Counting entries would
// miss that: seconds of them fit in the sockets, with the beats in between.
//
// The two clocks need not agree. A beat's lag is how much longer it took than the quickest.
type lagMeter struct {
	quickest beatTimes
	wasLate  bool
}

// beatTimes is when a beat was sent, by the upstream's clock, and when it was read, by this one.
type beatTimes struct {
	sent time.Duration
	read time.Time
}

// late reports whether this beat and the one before both lagged. One alone may just have met a flush.
func (m *lagMeter) late(b beatTimes) bool {
	was := m.wasLate
	m.wasLate = m.measure(b) > lateAfter
	return was && m.wasLate
}

// measure returns a beat's lag.
func (m *lagMeter) measure(b beatTimes) time.Duration {
	between := b.sent - m.quickest.sent
	lag := b.read.Sub(m.quickest.read) - between - between/driftParts
	if m.quickest.sent == 0 || lag <= 0 {
		m.quickest = b
		return 0
	}
	return lag
}
