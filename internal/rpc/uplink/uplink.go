// Package uplink keeps bulk output from filling the machine's network link.
//
// A reply cannot pass bytes that the kernel already has. Hundreds of connections that each hand over
// their backlog of events make a queue of tens of megabytes, and reads and raft's messages wait in it.
//
// So connections share a window: the bulk bytes that may be on their way. The backlog then waits in the process,
// where replies pass it. The window is sized to keep the link's queue at about [targetDelay]. Nobody states the link's
// rate. The queue is measured by how long writes take to be acknowledged, so it includes all that the machine sends.
//
// A client that is slow or gone must not pass for a full link, or it would hold up all the others.
// The link keeps packets in order, so a write counts as past it once a later one, on any connection, is acknowledged.
// A waiting client supplies such a write itself: see probe.go. Its acknowledgement can pass those of a queue only if
// it is not much further away. So only connections at about the same distance share a window, which is a [Lane].
package uplink

import (
	"sync/atomic"
	"time"
)

// LeastLarge is the smallest write that TCP acknowledges at once.
const LeastLarge = 16 << 10

// A Conn is a connection whose packets take the link. A Lane holds no lock while it calls one.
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
	// TakeTurn makes the write now, and reports it to [Lane.Note]. It must not block.
	TakeTurn()
	// Probe sends the write's first byte ahead, if it can. It must not block.
	Probe() (w Write, sent bool)
}

// laneCount reaches a round trip of 800 ms.
const laneCount = 32

// A Link is the machine's, for writes of one size.
type Link struct {
	ackDelay time.Duration   // which the other end may add
	lanes    [laneCount]Lane // the nearest first
	meter    meter
	waiting  atomic.Int64 // writes, in all lanes
}

// ForLargeWrites returns a Link for writes of LeastLarge or more, and for those that follow them.
func ForLargeWrites() *Link { return newLink(usualLargeWindow, 0) }

// ForSmallWrites returns a Link for the others, which only a crowd can fill. Their acknowledgements
// may be put off, so it cannot see a queue that is shorter than that, and allows one.
func ForSmallWrites() *Link { return newLink(usualSmallWindow, delayedAck) }

// newLink makes each lane half as wide as the queue that it may keep. The other half is for jitter.
func newLink(usual int, ackDelay time.Duration) *Link {
	link := &Link{ackDelay: ackDelay}
	var nearest time.Duration
	for i := range link.lanes {
		queue := finding{roundTrip: nearest + ackDelay}.allowed() - nearest
		nearest += queue / 2
		lane := &link.lanes[i]
		*lane = Lane{link: link, bit: 1 << i, reach: nearest, window: window{bytes: usual, usual: usual}}
		lane.turn.Store(int64(lane.window.turn()))
	}
	return link
}

// LaneAt returns the lane for a connection with this shortest round trip.
func (l *Link) LaneAt(roundTrip time.Duration) *Lane {
	i := 0
	for i < laneCount-1 && roundTrip >= l.lanes[i].reach {
		i++
	}
	return &l.lanes[i]
}

// HasLine reports whether writes are waiting for their turns.
func (l *Link) HasLine() bool { return l.waiting.Load() > 0 }
