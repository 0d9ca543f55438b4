package peer

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A peer's latest sample counts for up to lateSpans.
	lateSpans = 3
	// maxMeasured bounds the table, since a read replica meets many others.
	maxMeasured = 1024
)

// RoundTrip returns the quickest recent round trip to a peer, or zero if none
// has been measured. It goes by the member, or by the URL if that is zero.
func (n *Network) RoundTrip(to Address) time.Duration { return n.roundTrips.get(to.key()) }

// LongestLately returns the longest of the peers' latest round trips. Unlike RoundTrip
// it follows a longer path within two round trips, and takes a lasting queue for one, but not a pause.
func (n *Network) LongestLately() time.Duration { return n.roundTrips.longestLately(time.Now()) }

// NoteRoundTrip adds a sample. Handshakes and the pings of Calls add their own.
func (n *Network) NoteRoundTrip(to Address, took time.Duration) {
	took = min(took, n.scale(usualElectionTimeout)) // any longer is a pause: raft could not work
	for _, key := range []Address{{Member: to.Member}, {URL: to.URL}} {
		if key != (Address{}) {
			n.roundTrips.add(key, took, time.Now())
		}
	}
}

// Stretch adapts a time limit to a peer. base suits a fast network with the
// usual election timeout, and trips is how many round trips the work takes.
func (n *Network) Stretch(to Address, base time.Duration, trips int) time.Duration {
	return n.scale(base) + time.Duration(trips)*n.RoundTrip(to)
}

// scale lengthens a limit as much as the operator has lengthened the election timeout.
func (n *Network) scale(base time.Duration) time.Duration {
	return time.Duration(float64(base) * max(1, float64(n.options.ElectionTimeout)/float64(usualElectionTimeout)))
}

func (a Address) key() Address {
	if a.Member != 0 {
		a.URL = ""
	}
	return a
}

// roundTrips holds the samples of each peer.
type roundTrips struct {
	mu     sync.RWMutex
	byPeer map[Address]samples
	// last is the latest sample of any peer.
	last sample
}

type samples struct {
	// quickest has one sample for each span, and the last span began at since.
	quickest []time.Duration
	since    time.Time
	latest   trend
}

// A sample is a round trip, and when it ended.
type sample struct {
	took time.Duration
	at   time.Time
}

func (s sample) recent(now time.Time) bool { return now.Sub(s.at) < lateSpans*sampleSpan }

// A trend is the delay that two round trips in a row have shown. One pause holds up
// every answer that is owed, so the second must have begun after the first ended.
type trend struct {
	shown time.Duration
	first sample
}

// with adds a sample. usual stands in for a first one that is too old.
func (t trend) with(next sample, usual time.Duration) trend {
	switch {
	case !t.first.recent(next.at):
		return trend{min(usual, next.took), next}
	case next.at.Sub(t.first.at) < next.took:
		return trend{min(t.shown, next.took), t.first}
	}
	return trend{min(t.first.took, next.took), next}
}

func (r *roundTrips) get(key Address) time.Duration {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if s, ok := r.byPeer[key]; ok {
		return slices.Min(s.quickest)
	}
	return 0
}

func (r *roundTrips) longestLately(now time.Time) (longest time.Duration) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.last.recent(now) && r.last.took <= longestUnconfirmed {
		longest = r.last.took
	}
	for _, s := range r.byPeer {
		if now.Sub(s.since) < lateSpans*sampleSpan {
			longest = max(longest, s.latest.shown)
		}
	}
	return longest
}

func (r *roundTrips) add(key Address, took time.Duration, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, known := r.byPeer[key]
	if !known && len(r.byPeer) >= maxMeasured {
		maps.DeleteFunc(r.byPeer, func(_ Address, s samples) bool { return now.Sub(s.since) > keptSpans*sampleSpan })
	}
	var usual time.Duration
	if known {
		usual = slices.Min(s.quickest)
	}
	r.last = sample{took, now}
	s.latest = s.latest.with(r.last, usual)
	if last := len(s.quickest) - 1; known && now.Sub(s.since) < sampleSpan {
		s.quickest[last] = min(s.quickest[last], took)
		r.byPeer[key] = s
		return
	}
	r.byPeer[key] = samples{append(s.quickest[max(0, len(s.quickest)+1-keptSpans):], took), now, s.latest}
}
