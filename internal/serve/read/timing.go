package read

import (
	"sync/atomic"
	"time"
)

// A read of one key is answered or refused within 500 ms of its arrival. These are the parts.
const (
	// localLimit is how long a serializable read may have taken here, and still be made linearizable.
	localLimit = 50 * time.Millisecond
	// roundSpacing is how long a read may wait for its round to start. The limits below include that wait.
	roundSpacing = time.Millisecond
	// indexLimit is when a round gives up on the leader.
	indexLimit = 220 * time.Millisecond
	// applyLimit is how much longer it waits for this replica to reach the index, if the round was quick.
	applyLimit = 15 * time.Millisecond
	// hopLimit is how long it then waits for one helper before it tries the next.
	hopLimit = 120 * time.Millisecond
	// helperLimit is how much of that the helper may spend on reaching the index.
	helperLimit = 50 * time.Millisecond
	// helperPause follows when every helper has failed.
	helperPause = 10 * time.Millisecond
	// answerLimit is when the read gives up on helpers, and on a slow disk.
	answerLimit = 300 * time.Millisecond
	// slack is left for the client's network, and for a machine that is busy starting up.
	slack = 150 * time.Millisecond
)

// The limits above have room for round trips of this length.
const (
	indexRoom = 100 * time.Millisecond
	hopRoom   = 50 * time.Millisecond
)

// With longer ones they stretch, but not past ceiling for as long as a round can end by then.
const (
	ceiling     = 450 * time.Millisecond
	ceilingRoom = 420 * time.Millisecond
)

// inspectLimit is how long a hash waits for the file to reach the high-water mark. It is then taken of the older state.
const inspectLimit = 500 * time.Millisecond

// queueMemory is how long a queue on the links can pass for distance, which is the quickest round trip of that long.
const queueMemory = 16 * time.Second

// slowNetworkTimeout is the election timeout from which an operator has said that replicas are far apart.
const slowNetworkTimeout = 2 * time.Second

// remoteness decides when a distance may take reads past their 500 ms. A path that
// has just been measured for the first time, as after a start, may only be slow for the moment.
type remoteness struct {
	expected bool
	since    atomic.Pointer[time.Time] // nil while the distance is within ceilingRoom
}

// credit returns how much of a distance the limits should allow for. Zero is unknown.
func (r *remoteness) credit(distance time.Duration, now time.Time) time.Duration {
	since := r.since.Load()
	switch {
	case distance <= ceilingRoom:
		if since != nil && distance > 0 {
			r.since.Store(nil)
		}
		return distance
	case r.expected || since != nil && now.Sub(*since) >= queueMemory:
		return distance
	case since == nil:
		r.since.Store(new(now))
	}
	return ceilingRoom
}

// limits are indexLimit, hopLimit and answerLimit, with room for longer round trips.
type limits struct{ index, hop, answer time.Duration }

func limitsAt(distance time.Duration) limits {
	hop := hopLimit + max(distance-hopRoom, 0)
	l := limits{
		index:  indexLimit + max(distance-indexRoom, 0),
		hop:    hop,
		answer: max(answerLimit, distance+applyLimit+hop),
	}
	if distance <= ceilingRoom {
		l.index, l.answer = min(l.index, ceiling-applyLimit), min(l.answer, ceiling)
	} else { // the 500 ms are out of reach, so a round may be as late as a near one may
		l.index += indexRoom
	}
	return l
}

// after takes the time that reads have waited in their sockets out of the limits. What
// is left is enough for one helper at that distance, since a refusal would only come back.
func (l limits) after(waited, distance time.Duration) limits {
	l.answer = min(l.answer, max(l.answer+localLimit-waited, 2*distance+applyLimit+helperLimit))
	l.index = min(l.index, l.answer-applyLimit)
	return l
}

// afterAbsence ends a round in time for reads whose client was kept from connecting for that long, however far the
// leader is. Their replica has just taken itself for cut off, so one more trip would rarely bring an answer.
func (l limits) afterAbsence(absence time.Duration) limits {
	l.answer = min(l.answer, ceiling-absence)
	l.index = min(l.index, l.answer-applyLimit)
	return l
}

// applyTimeout is how long a round that took this long waits for the applier.
// Forwarding would take a round trip too, and on a slow network its replies would
// hold up the very entries that are awaited. It leaves time for one helper.
func (l limits) applyTimeout(took time.Duration) time.Duration {
	return max(min(took, l.answer-l.hop-took), applyLimit)
}

// For cold.go.
const (
	// A disk whose lookups take under quickLookup can work off those of a whole round at once.
	quickLookup = 2 * time.Millisecond
)

// For crowd.go.
const (
	// longestTurn is when a call that is still on its way makes room for the next. It has a long
	// range, a distant helper or no memory, and would otherwise keep quick ones waiting.
	longestTurn = 25 * time.Millisecond
	// A line is long once its oldest list has waited for longLine.
	longLine = 100 * time.Millisecond
	// A list that waits for a turn is refused if no list has been answered for standstill, or after turnTimeout.
	// Its client then does better at a replica that does not lag.
	standstill  = 200 * time.Millisecond
	turnTimeout = 3 * time.Second
)

// For pieces.go.
const (
	// lentIdleTime is how long a pin is kept for a peer that asks for no more, and may have died.
	lentIdleTime = 2 * time.Minute
	// lingerTime is the same once the scan seems over. It outlasts the peer's tries for a reply that was lost.
	lingerTime = 3 * resumeTimeout
)

// For riders.go.
const (
	// longestRide ends a call to a helper that is heard, and does not answer.
	longestRide = time.Minute
)

// For permissions.go.
const (
	// judgePause spaces the attempts to establish a new watcher's permissions.
	judgePause = 100 * time.Millisecond
)

// For scan.go.
const (
	// resumeTimeout is how long a scan that is under way looks for a replica to go on with. It outlasts an election.
	resumeTimeout = 5 * time.Second
	// copyLimit is how long past its deadline a diverted read waits for its value to be read.
	copyLimit = 100 * time.Millisecond
)
