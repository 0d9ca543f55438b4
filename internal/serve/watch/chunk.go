package watch

import (
	"sync/atomic"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
)

const (
	// chunkBytes is the most that a chunk holds, unless one event is larger.
	chunkBytes = 64 << 10
	// These are about what a queued response costs besides its events: for each watcher, and for all that share it.
	messageBytes          = 64
	parcelBytes, runBytes = 128, 96
	// controlBytes is the same for a response with no events.
	controlBytes = 512
)

// A ledger charges the replica's memory pool for all that is waiting to be sent.
type ledger struct {
	account *memory.Account
	bytes   atomic.Int64
}

func (l *ledger) add(bytes int) {
	l.account.Add(int64(bytes))
	l.bytes.Add(int64(bytes))
}

func (l *ledger) hasRoom() bool { return l.isUnder(sharedBytes) }

func (l *ledger) isUnder(limit int64) bool { return l.bytes.Load() < limit && l.account.Affords(0) }

// A chunk holds consecutive encoded events, of one revision unless they are a dense group's or a peer's,
// for every stream that sends any of them. It is charged once, until the last of those lets go.
type chunk struct {
	bytes   []byte // never moves; only the hub's goroutine reads or changes the length
	size    int    // what it counts for in a stream
	ledger  *ledger
	charge  int
	holders atomic.Int32
	// If pooled, bytes is then returned, unless a stream that has failed may have kept some.
	pooled bool
	kept   atomic.Bool
}

func (c *chunk) chargeTo(l *ledger) *chunk {
	c.ledger, c.charge = l, cap(c.bytes)
	l.add(c.charge)
	return c
}

func (c *chunk) release() {
	if c.holders.Add(-1) > 0 {
		return
	}
	if c.ledger.add(-c.charge); c.pooled && !c.kept.Load() {
		peer.Return(c.bytes)
	}
}

// formOf numbers the two forms of an event.
func formOf(withPrevious bool) int {
	if withPrevious {
		return 1
	}
	return 0
}

// A tape lays events of one form, with or without previous values, into chunks.
// So a watcher that takes a whole large revision holds a few long runs, and no list of events.
type tape struct {
	chunk    *chunk
	revision int64
	last     []byte // the latest event, at the end of the chunk; nil if it is not on this tape
	size     int    // of the latest event; zero if it has not been measured
}

// reserve makes room for an event, and reports whether that took a new chunk. A revision's chunks start at the size of
// its first event and double, so a lone event wastes nothing. A dense tape's are whole and reused, while there is room.
func (t *tape) reserve(revision int64, bytes int, dense bool, l *ledger) (fresh bool) {
	size, sameRevision := bytes, t.chunk != nil && t.revision == revision
	if t.revision = revision; t.chunk != nil && (sameRevision || t.chunk.pooled) && len(t.chunk.bytes)+bytes <= t.chunk.size {
		return false
	}
	if sameRevision {
		size = max(bytes, min(2*t.chunk.size, chunkBytes))
	}
	if dense && size <= chunkBytes && l.hasRoom() {
		t.chunk = &chunk{bytes: peer.Borrow(chunkBytes), size: chunkBytes, pooled: true}
	} else {
		t.chunk = &chunk{bytes: make([]byte, 0, size), size: size}
	}
	t.chunk.chargeTo(l)
	return true
}

// lengthen adds events to a run if they follow it in the same chunk, up to chunkBytes, and reports whether it did.
func lengthen(run *[]byte, events []byte) bool {
	r := *run
	if len(r) == cap(r) || len(r)+len(events) > chunkBytes || &r[:len(r)+1][len(r)] != &events[0] {
		return false
	}
	*run = r[:len(r)+len(events)]
	return true
}
