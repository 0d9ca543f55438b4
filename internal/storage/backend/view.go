package backend

import (
	"sync/atomic"

	"github.com/swapline/swapline/internal/storage/btree"
)

// A View is the state at one applied index. It is a Reader for any number of
// goroutines, and never changes.
//
// Its upper overlay has the changes that await a flush, and its lower one
// those that are being flushed.
type View struct {
	layers
	generation *generation
	transfer   bool // see PinForTransfer

	_    [64]byte // every read writes pins; keep it off the lines that they share
	pins atomic.Int64
}

func newView(g *generation, l layers) *View {
	l.mortal = true
	l.base.retain()
	l.base.noteView(l.overlayBytes(), 1)
	v := &View{layers: l, generation: g}
	v.pins.Store(1)
	return v
}

// Pin returns the published view, which the caller must Release. After Close,
// it is an expired one.
func (h *Handle) Pin() *View {
	for {
		v := h.view.Load()
		// A view without pins has been replaced, and its file may be gone.
		pins := v.pins.Load()
		if pins > 0 && v.pins.CompareAndSwap(pins, pins+1) {
			return v
		}
	}
}

// Mark returns that of the published view.
func (h *Handle) Mark() Mark {
	view := h.Pin()
	defer view.Release()
	return view.Mark()
}

// Retain adds a pin to a view that the caller has pinned.
func (v *View) Retain() { v.pins.Add(1) }

// Release drops one pin. It never waits for I/O.
func (v *View) Release() {
	switch pins := v.pins.Add(-1); {
	case pins == 0:
		if v.transfer {
			v.base.checkpoints.Add(-1)
			v.base.transfers.Add(-1)
		}
		v.base.noteView(v.overlayBytes(), -1)
		v.base.release()
	case pins < 0:
		panic("backend: a view was released twice")
	}
}

// Expired is closed once the view has been pinned too long and its reads give
// ErrPinExpired. Whoever waits on a client while holding a view must also wait
// on this, and then Release.
func (v *View) Expired() <-chan struct{} { return v.base.life.Done() }

// publish replaces the published view. The caller holds h.mu.
func (h *Handle) publish(g *generation, l layers) {
	old := h.view.Swap(newView(g, l))
	// The overlay may have grown, or a flush may have lowered its limits.
	full := l.upper.bytes >= g.overlayLimit()
	if full || l.upper.bytes > staggered(g, g.flushBytes()) {
		g.urgent.Raise()
	}
	if full && h.room == alwaysRoom {
		h.room = make(chan struct{})
	} else if !full && h.room != alwaysRoom {
		close(h.room)
		h.room = alwaysRoom
	}
	if old != nil {
		old.Release()
	}
}

// overlayLimit is how many bytes of waiting changes stop the applier. The slack
// past one flush rides out a slow disk. The replay after a swap would fill it at
// once, and double the process's memory for no gain.
func (g *generation) overlayLimit() int {
	if g.replaying.Load() {
		return min(g.flushBytes(), g.handle.limits.overlayBytes+g.growth.bytes())
	}
	return g.handle.limits.overlayBytes + 2*g.growth.bytes()
}

// publishExpired lets go of the live file, leaving a view that refuses every
// read. The caller holds h.mu.
func (h *Handle) publishExpired() {
	v := h.view.Load()
	gone := &base{mark: v.base.mark, durable: v.base.durable, usage: v.base.usage, life: h.life}
	gone.expired.Store(true)
	h.publish(v.generation, layers{upper: noChanges, lower: noChanges, base: gone, mark: v.mark})
}

var alwaysRoom = func() chan struct{} {
	room := make(chan struct{})
	close(room)
	return room
}()

// Room returns a channel that is closed once the file is checked and the overlay
// is under its limit. The applier waits on it before each batch; Install does not need it.
func (h *Handle) Room() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.room
}

// A RecordID is the key of a record as two numbers: its first eight bytes, and its last four.
type RecordID = btree.ID

// MostExpected is how many records Expect takes at once.
const MostExpected = btree.MostExpected

// Expect makes reading some records soon a little cheaper. It never waits for the disk.
func (v *View) Expect(records []RecordID) {
	if !v.expired() {
		v.base.snapshot.Expect(records)
	}
}
