package uplink

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Small writes are remembered as one, the last, until they add up to joinedBytes.
	joinedBytes = 64 << 10
	// mostWrites are remembered before a look, even if the window has room.
	mostWrites = 1024
)

type sentWrite struct {
	Write
	at    time.Time
	ahead int // the bytes that were under way then
}

type waitingWrite struct {
	Waiter
	bytes      int
	since      time.Time
	probeAfter time.Duration // of waiting
}

// A Lane is one window, for the connections at one distance. It has a goroutine only while that is filling.
type Lane struct {
	link   *Link
	bit    laneSet       // this one
	reach  time.Duration // its connections' round trips are shorter
	probes []probe       // unacknowledged; only the watching goroutine uses them
	turn   atomic.Int64  // the window's

	mu        sync.Mutex
	window    window
	sent      []sentWrite // not known to be past the link, the oldest first
	underWay  int         // their bytes
	inspected int         // how many of them a look is reading
	sameConn  int         // the bytes that one connection has written since any other did
	waiting   []*waitingWrite
	promised  int // the bytes of those, and of turns that are being taken
	turns     int // the part of promised that is for the turns
	watched   bool
}

// MostWrite returns how many bytes a write should have at most. That is few on a slow link.
func (l *Lane) MostWrite() int { return int(l.turn.Load()) }

// Admit reports whether a write may be made now, and if so counts it. Otherwise the waiter is given a turn later.
func (l *Lane) Admit(w Write, waiter Waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasRoom(l.promised) {
		l.note(w)
		return true
	}
	l.waiting = append(l.waiting, &waitingWrite{waiter, w.Bytes, time.Now(), firstProbe})
	l.link.waiting.Add(1)
	l.promised += w.Bytes
	l.beginWatching()
	return false
}

// Note counts a write that is made in a turn.
func (l *Lane) Note(w Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note(w)
}

func (l *Lane) note(w Write) {
	noted, last := sentWrite{w, time.Now(), l.underWay}, len(l.sent)-1
	l.link.meter.noteBusy(l.bit)
	l.underWay += w.Bytes
	if last < 0 || l.sent[last].Conn != w.Conn {
		l.sameConn = 0
	}
	l.sameConn += w.Bytes
	if w.Bytes < LeastLarge && last >= l.inspected && l.sent[last].Bytes < joinedBytes {
		noted.Bytes += l.sent[last].Bytes
		l.sent = l.sent[:last]
	}
	l.sent = append(l.sent, noted)
	if l.isShared() && l.underWay >= l.window.size()/2 || len(l.sent) >= mostWrites {
		l.beginWatching()
	}
}

// isShared reports whether several connections have writes under way, in any lanes.
// TCP keeps the queue of one short by itself.
func (l *Lane) isShared() bool {
	return l.underWay > l.sameConn || l.link.meter.busyLanes().count() > 1
}

// hasRoom reports whether a write may follow so many bytes that are yet to be written.
func (l *Lane) hasRoom(ahead int) bool {
	return l.underWay+ahead < l.window.size() || ahead == 0 && !l.isShared()
}

func (l *Lane) beginWatching() {
	if !l.watched {
		l.watched = true
		go l.watch()
	}
}

// watch polls, since the kernel does not announce acknowledgements.
func (l *Lane) watch() {
	for first, more := true, true; more; first = false {
		l.look(first)
		l.sendProbes()
		time.Sleep(lookGap)
		l.mu.Lock()
		more = len(l.waiting) > 0
		l.watched = more
		l.mu.Unlock()
	}
}

// look forgets the writes that are past the link, resizes the window, and gives out the turns that it has room for.
// The first after a pause cannot tell how long those writes took, so it does not grow the window.
func (l *Lane) look(first bool) {
	l.mu.Lock()
	sent := l.sent
	l.inspected = len(sent)
	l.mu.Unlock()

	probes := l.takeAcknowledgedProbes() // first, or a write that was acknowledged just before one would seem passed
	past := countAcknowledged(sent)
	passed, quick := overtaken(sent[past:], probes)
	found, gone := l.inspect(sent, past+passed)

	l.mu.Lock()
	defer l.mu.Unlock()
	found.wanted = len(l.waiting) > 0 && !first
	l.window.share = l.link.meter.measure(found)
	if l.window.learn(found) {
		gone = len(sent)
	}
	l.turn.Store(int64(l.window.turn()))
	l.underWay -= bytesOf(sent[:gone])
	l.sent, l.inspected = slices.Delete(l.sent, 0, gone), 0
	l.dropSpentProbes()
	for _, w := range quick {
		l.putFirst(w)
	}
	for len(l.waiting) > 0 && l.hasRoom(l.turns) {
		next := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		l.link.waiting.Add(-1)
		l.turns += next.bytes
		go l.giveTurn(next) // one goroutine could not fill a fast link
	}
}

func (l *Lane) giveTurn(w *waitingWrite) {
	w.TakeTurn()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turns -= w.bytes
	l.promised -= w.bytes
}

// countAcknowledged counts the writes up to the newest that is acknowledged.
func countAcknowledged(sent []sentWrite) int {
	count := len(sent)
	for count > 0 && sent[count-1].Conn.Acknowledged() <= sent[count-1].Offset {
		count--
	}
	return count
}

// inspect takes how many of the oldest writes are past the link, and asks the connections
// about the rest. It also returns how many of the oldest no longer count.
func (l *Lane) inspect(sent []sentWrite, past int) (found finding, gone int) {
	found.at, gone = time.Now(), past
	found.passed = bytesOf(sent[:gone])
	if gone > 0 && gone == len(sent) {
		found.roundTrip, _ = sent[gone-1].Conn.Path()
	}
	for ; gone < len(sent); gone++ {
		roundTrip, stuck := sent[gone].Conn.Path()
		if !stuck {
			found.roundTrip, found.oldest = roundTrip, found.at.Sub(sent[gone].at)
			found.ahead = sent[gone].ahead
			break
		}
	}
	found.roundTrip += l.link.ackDelay
	found.besideNearer = l.link.meter.busyLanes().hasNearer(l.bit)
	for _, w := range slices.Backward(sent) {
		if sent[len(sent)-1].at.Sub(w.at) > found.allowed() {
			break
		}
		found.burst += w.Bytes
	}
	return found, gone
}

func bytesOf(writes []sentWrite) (bytes int) {
	for _, w := range writes {
		bytes += w.Bytes
	}
	return bytes
}
