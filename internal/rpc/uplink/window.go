package uplink

import "time"

const (
	// A window is at least its usual size, unless the link has proved too slow for that.
	// usualLargeWindow admits two full writes. usualSmallWindow must last until an acknowledgement that was put off.
	usualLargeWindow, usualSmallWindow = 96 << 10, 1 << 20
	// leastWindow admits two of the shortest turns.
	leastWindow = LeastLarge * 3 / 2
	// mostWindow fills 10 Gbit/s at a distance of 50 ms.
	mostWindow = 64 << 20
)

const (
	// delayedAck is how long Linux may put off acknowledging a small write.
	delayedAck = 40 * time.Millisecond
	// targetDelay is the queue that bulk output may keep on the link. It covers a few looks, so the link does not run dry.
	targetDelay = 5 * time.Millisecond
	// lookGap is the time between two looks at the connections.
	lookGap = time.Millisecond
	// longestSilence is how long writes count while none is acknowledged. A probe usually passes them far sooner.
	longestSilence = 250 * time.Millisecond
)

// A finding is the result of one look. Its sizes are in bytes.
type finding struct {
	at     time.Time
	passed int // since the last look
	ahead  int // under way when the oldest write that is left was made
	burst  int // written within the allowed time of the newest write
	// oldest is the age of the first write that is left. roundTrip is on an empty link, for its connection or the last.
	oldest, roundTrip time.Duration
	wanted            bool // a write is waiting for room
	besideNearer      bool // a nearer lane is busy
}

// allowed is how long a write may take to be acknowledged.
func (f finding) allowed() time.Duration { return f.roundTrip + f.slack() }

// slack is the part of that which may be spent in a queue. A distant client needs more to fill the link, for its
// bursts. It gets none while nearer ones use the link too, or it would push them out and lengthen the queue.
func (f finding) slack() time.Duration {
	if f.besideNearer {
		return targetDelay
	}
	return targetDelay + f.roundTrip/4
}

// spare is the share of the slack that the oldest write has not used.
func (f finding) spare() float64 { return 1 - float64(max(f.oldest-f.roundTrip, 0))/float64(f.slack()) }

// A window decides how many bytes may be under way.
type window struct {
	bytes, usual int
	share
	lastPassed time.Time
}

// size is at least what the link is known to carry in targetDelay. A queue that
// is longer despite that is somebody else's, and must not starve the events.
func (w *window) size() int {
	return min(max(w.bytes, int(w.rate*targetDelay.Seconds()), w.least), mostWindow)
}

// turn is the most that one write should have, so that the next is on its way before it has passed.
func (w *window) turn() int { return max(w.size()*2/3, LeastLarge) }

// learn reports whether the writes that are left should be given up on.
func (w *window) learn(f finding) (giveUp bool) {
	if f.passed > 0 {
		w.lastPassed = f.at
	}
	size := w.size()
	switch {
	case min(f.oldest, f.at.Sub(w.lastPassed)) > f.allowed()+longestSilence:
		// These clients are gone, or another sender has filled the link. A larger window would outbid that one.
		return true
	case f.passed == 0:
	case f.oldest > f.allowed():
		bytesPerSecond := float64(f.ahead) / f.oldest.Seconds()
		inTime := int(bytesPerSecond * f.allowed().Seconds())
		if f.ahead < size/2 { // so few bytes show little of the link's rate
			inTime = max(inTime, w.usual)
		}
		w.bytes = min(size, inTime)
	case f.wanted && f.burst >= size/2: // a window that took long to fill has shown nothing
		w.bytes = size + int(float64(min(f.passed, size))*f.spare())
	}
	return false
}
