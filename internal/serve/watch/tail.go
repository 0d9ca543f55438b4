package watch

import (
	"cmp"
	"context"
	"math/bits"
	"sync/atomic"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// crowdBytes takes the place of sharedBytes within a revision that several watchers get together.
	// One copy costs less memory and time than a tail for each. It leaves most of the pool to others.
	crowdBytes = 128 << 20
	// tailReaders is how many streams read the file at a time.
	tailReaders = 4
)

// A tail is the rest of a watcher's events in a revision for which there was no room. A delivery
// only measures it. Its stream then reads it from a pinned view, a piece at a time, as the client takes them.
type tail struct {
	view *backend.View // while it is being measured; and then:
	id   uint64        // of its pin
	selection
	revision int64
	// floor is the highest compaction floor under which the events read as they were measured.
	floor       int64
	first, last uint32 // the places of its events
	// bytes is the size of them all, and largest that of one.
	events, bytes, largest int
	// outside is set if the upstream has the view, and upstream then leads there.
	outside  bool
	upstream AskOutside
	// awaited adds that this replica's own file will have the revision too.
	awaited bool
}

// newTail returns an empty tail that starts at an event of the view.
func newTail(view *backend.View, of selection, event state.Event) *tail {
	t := &tail{view: view, selection: of, revision: event.Kv.ModRevision, first: event.Place}
	if t.floor = t.revision; t.prevKV { // those are a revision older, or are gone already
		t.floor = max(t.revision-1, view.Mark().Floor)
	}
	return t
}

func (t *tail) add(event state.Event, bytes int) {
	t.last, t.events, t.bytes, t.largest = event.Place, t.events+1, t.bytes+bytes, max(t.largest, bytes)
}

// pieceBytes is a power of two, with room for any event.
func (t *tail) pieceBytes() int {
	bytes := 1 << bits.Len(uint(t.largest+chunkBytes))
	if t.outside { // each takes a round trip
		return max(bytes, excerptBytes)
	}
	return bytes
}

// readPiece appends the events from a place on, which may be none, and returns where the next piece starts.
func (t *tail) readPiece(view *backend.View, from uint32, piece []byte) (_ []byte, next uint32, err error) {
	if mark := view.Mark(); mark.Revision < t.revision || mark.Floor > t.floor {
		return nil, 0, errUnreadable
	}
	e, full := encoder{reader: view}, max(min(cap(piece), fragmentBytes)-t.largest, 0)
	next = t.last + 1
	err = state.RestOfRevision(view, t.revision, from, func(event state.Event) bool {
		if event.Place > t.last {
			return false
		}
		if t.has(event.Kv.Key) && !t.filters(event) {
			piece = e.append(piece, event, t.prevKV)
		}
		if len(piece) > full || event.Place-from >= passEvents {
			next = event.Place + 1
			return false
		}
		return e.err == nil
	})
	return piece, next, cmp.Or(err, e.err)
}

// tails is what the streams of a hub share to read theirs.
type tails struct {
	pin     func() *backend.View
	pool    *memory.Pool
	pins    backend.Pins
	lastID  uint64 // owned by the hub's goroutine
	readers chan struct{}
	// overdrawn is set while one piece is held beyond the pool. The pool may be
	// full of events that are queued behind tails, so one of those must always move.
	overdrawn atomic.Bool
}

func (ts *tails) init(pin func() *backend.View, pool *memory.Pool) {
	ts.pin, ts.pool, ts.readers = pin, pool, make(chan struct{}, tailReaders)
}

// begin returns a watcher's own copy of a tail that has been measured. Its pin must be dropped.
func (ts *tails) begin(measured *tail) *tail {
	ts.lastID++
	t := *measured
	if t.id, t.view = ts.lastID, nil; !t.outside {
		ts.pins.Keep(t.id, measured.view, t.floor, 0)
	}
	return &t
}

// read lends a tail's pieces to send, unless closed is set meanwhile. None is empty, and
// the last is sent only if they add up to what was measured.
func (ts *tails) read(t *tail, closed *atomic.Bool, send func(piece []byte, more bool) error) error {
	claim, turn := ts.pool.NewAccount().Claim(), cores.Turn{Rank: cores.Deferrable}
	for from, left := t.first, t.bytes; left > 0; turn.Stride() {
		release := ts.awaitRoom(&claim, t.pieceBytes(), closed)
		if release == nil {
			return errUnreadable
		}
		piece, next, err := ts.readPiece(t, from, closed)
		if from, left = next, left-len(piece); err != nil || left < 0 || (left == 0) != (from > t.last) {
			err = errUnreadable
		} else if len(piece) > 0 {
			err = send(piece, left > 0)
		}
		if release(); err != nil {
			return err
		}
		if !t.outside {
			peer.Return(piece)
		}
	}
	return nil
}

// awaitRoom returns the way to give the room back, or nil once closed is set.
func (ts *tails) awaitRoom(claim *memory.Claim, bytes int, closed *atomic.Bool) (release func()) {
	for !closed.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), roomTimeout)
		err := claim.Await(ctx, int64(bytes))
		if cancel(); err == nil {
			return claim.Release
		}
		if !ts.overdrawn.Swap(true) {
			return func() { ts.overdrawn.Store(false) }
		}
	}
	return nil
}

// pinOwnFile reports whether the rest of a borrowed tail is read here. That outlasts a change of leader, whose
// successor has kept no view. A tail that was measured without its previous values could not be read the same.
func (ts *tails) pinOwnFile(t *tail) bool {
	if !t.awaited || t.prevKV && t.floor == t.revision {
		return false
	}
	view := ts.pins.View(t.id)
	if view == nil {
		view = ts.pin()
	}
	defer view.Release()
	if mark := view.Mark(); mark.Revision < t.revision || mark.Floor > t.floor {
		return false
	}
	ts.pins.Keep(t.id, view, t.floor, 0)
	return true
}

// readPiece uses the newest view if the tail has lost its own.
func (ts *tails) readPiece(t *tail, from uint32, closed *atomic.Bool) (piece []byte, next uint32, err error) {
	if t.outside && !ts.pinOwnFile(t) {
		return t.upstream.piece(*t, from, closed)
	}
	ts.readers <- struct{}{}
	defer func() { <-ts.readers }()
	if view := ts.pins.View(t.id); view != nil {
		piece, next, err = t.readPiece(view, from, peer.Borrow(t.pieceBytes()))
		if view.Release(); err == nil {
			return piece, next, nil
		}
	}
	view := ts.pin()
	defer view.Release()
	return t.readPiece(view, from, peer.Borrow(t.pieceBytes()))
}
