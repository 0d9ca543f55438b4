// Package uplink keeps bulk output from filling the machine's network link.
//
// A reply cannot pass bytes that the kernel already has. Hundreds of connections that each hand over
// their backlog of events make a queue of tens of megabytes, and reads and raft's messages wait in it.
//
// So all connections share one window: the bulk bytes that may be on their way. The backlog then waits in the process,
// where replies pass it. The window is sized to keep the link's queue at about [targetDelay]. Nobody states the link's
// rate. The queue is measured by how long writes take to be acknowledged, so it includes all that the machine sends.
//
// A client that is slow, distant or gone must not pass for a full link, or it would hold up all the others.
// The link keeps packets in order, so a write counts as past it once a later one, on any connection, is acknowledged.
// A waiting client supplies such a write itself: see probe.go.
package uplink

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// LeastLarge is the smallest write that TCP acknowledges at once.
	LeastLarge = 16 << 10
	// Small writes are remembered as one, the last, until they add up to joinedBytes.
	joinedBytes = 64 << 10
	// mostWrites are remembered before a look, even if the window has room.
	mostWrites = 1024
)

// A Conn is a connection whose packets take the link. The Link holds no lock while it calls one.
type Conn interface {
	// Acknowledged returns how many of its bytes the other machine has confirmed.
	Acknowledged() int64
	// Path returns its shortest round trip. stuck says that it has closed, or that the other end has no room.
	Path() (roundTrip time.Duration, stuck bool)
}

// A Write is some bulk bytes, which follow the first Offset bytes of their connection.
type Write struct {
	Conn   Conn
	Offset int64
	Bytes  int
}

// A Waiter has a write that the link had no room for.
type Waiter interface {
	// TakeTurn makes the write now, and reports it to [Link.Note]. It must not block.
	TakeTurn()
	// Probe sends the write's first byte ahead, if it can. It must not block.
	Probe() (w Write, sent bool)
}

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

// A Link is one window. It has a goroutine only while that is filling.
type Link struct {
	ackDelay time.Duration // which the other end may add
	probes   []probe       // unacknowledged; only the watching goroutine uses them

	hasLine atomic.Bool // whether any is waiting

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

// ForLargeWrites returns a Link for writes of LeastLarge or more, and for those that follow them.
func ForLargeWrites() *Link { return &Link{window: window{least: leastLargeWindow}} }

// ForSmallWrites returns a Link for the others, which only a crowd can fill. Their acknowledgements
// may be put off, so it cannot see a queue that is shorter than that, and allows one.
func ForSmallWrites() *Link {
	return &Link{window: window{least: leastSmallWindow}, ackDelay: delayedAck}
}

// Admit reports whether a write may be made now, and if so counts it. Otherwise the waiter is given a turn later.
func (l *Link) Admit(w Write, waiter Waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasRoom(l.promised) {
		l.note(w)
		return true
	}
	l.waiting = append(l.waiting, &waitingWrite{waiter, w.Bytes, time.Now(), firstProbe})
	l.hasLine.Store(true)
	l.promised += w.Bytes
	l.beginWatching()
	return false
}

// HasLine reports whether writes are waiting for their turns.
func (l *Link) HasLine() bool { return l.hasLine.Load() }

// Note counts a write that is made in a turn.
func (l *Link) Note(w Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note(w)
}

func (l *Link) note(w Write) {
	noted, last := sentWrite{w, time.Now(), l.underWay}, len(l.sent)-1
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

// isShared reports whether several connections have writes under way. TCP keeps the queue of one short by itself.
func (l *Link) isShared() bool { return l.underWay > l.sameConn }

// hasRoom reports whether a write may follow so many bytes that are yet to be written.
func (l *Link) hasRoom(ahead int) bool {
	return l.underWay+ahead < l.window.size() || ahead == 0 && !l.isShared()
}

func (l *Link) beginWatching() {
	if !l.watched {
		l.watched = true
		go l.watch()
	}
}

// watch polls, since the kernel does not announce acknowledgements.
func (l *Link) watch() {
	for more := true; more; {
		l.look()
		l.sendProbes()
		time.Sleep(lookGap)
		l.mu.Lock()
		more = len(l.waiting) > 0
		l.watched = more
		l.mu.Unlock()
	}
}

// look forgets the writes that are past the link, resizes the window, and gives out the turns that it has room for.
func (l *Link) look() {
	l.mu.Lock()
	sent := l.sent
	l.inspected = len(sent)
	l.mu.Unlock()

	probes := l.takeAcknowledgedProbes() // first, or a write that was acknowledged just before one would seem passed
	past := countAcknowledged(sent)
	passed, quick := overtaken(sent[past:], probes)
	found, gone := inspect(sent, past+passed, l.ackDelay)

	l.mu.Lock()
	defer l.mu.Unlock()
	found.wanted = len(l.waiting) > 0
	if l.window.learn(found) {
		gone = len(sent)
	}
	l.underWay -= bytesOf(sent[:gone])
	l.sent, l.inspected = slices.Delete(l.sent, 0, gone), 0
	l.dropSpentProbes()
	for _, w := range quick {
		l.putFirst(w)
	}
	for len(l.waiting) > 0 && l.hasRoom(l.turns) {
		next := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		l.turns += next.bytes
		go l.giveTurn(next) // one goroutine could not fill a fast link
	}
	l.hasLine.Store(len(l.waiting) > 0)
}

func (l *Link) giveTurn(w *waitingWrite) {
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
func inspect(sent []sentWrite, past int, ackDelay time.Duration) (found finding, gone int) {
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
	found.roundTrip += ackDelay
	found.left = bytesOf(sent[gone:])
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
