package backend

import (
	"cmp"
	"maps"
	"sync"
	"time"
)

// Pins holds the view of each long read between its pieces, so that neither compaction nor
// a swap takes its revision away. A read that loses its pin can go on if the revision is still there.
// The zero value is ready for use.
type Pins struct {
	mu     sync.Mutex
	held   map[uint64]*pin // by the read's ID
	timer  *time.Timer     // runs while there are any
	closed bool
}

type pin struct {
	view     *View
	revision int64
	// It is dropped once it has gone unused for linger, or else for idle. Zero is no limit.
	idle, linger time.Duration
	used         time.Time
}

// View returns a read's view, which the caller must release, or nil.
func (p *Pins) View(id uint64) *View {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.held[id]
	if held == nil {
		return nil
	}
	held.used, held.linger = time.Now(), 0
	held.view.Retain()
	return held.view
}

// Keep retains a view for a read of that revision, unless the read has one.
// If idle is not zero, the view is dropped once it has gone unused for so long.
func (p *Pins) Keep(id uint64, view *View, revision int64, idle time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.held[id] != nil {
		return
	}
	if p.timer == nil {
		p.held, p.timer = map[uint64]*pin{}, time.AfterFunc(pinsPeriod, p.tend)
	}
	view.Retain()
	p.held[id] = &pin{view: view, revision: revision, idle: idle, used: time.Now()}
}

// Drop releases a read's view, if it has one.
func (p *Pins) Drop(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.held[id]; held != nil {
		held.view.Release()
		delete(p.held, id)
	}
}

// Linger drops a read's view after a while, unless it is used again.
func (p *Pins) Linger(id uint64, while time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.held[id]; held != nil {
		held.used, held.linger = time.Now(), while
	}
}

// Close drops every view, and keeps no more.
func (p *Pins) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, held := range p.held {
		held.view.Release()
	}
	p.held, p.closed = nil, true
}

func (p *Pins) tend() {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.held, func(_ uint64, held *pin) bool {
		if held.useful() {
			held.shedOverlays()
			held.renew()
			return false
		}
		held.view.Release()
		return true
	})
	if len(p.held) > 0 {
		p.timer.Reset(pinsPeriod)
	} else {
		p.timer = nil
	}
}

func (p *pin) useful() bool {
	select {
	case <-p.view.Expired():
		return false
	default:
		limit := cmp.Or(p.linger, p.idle)
		return limit == 0 || time.Since(p.used) < limit
	}
}

// renew puts off the view's limit in time. In the live file a read is limited only by the room that it holds back.
// While it goes on it may keep the file that was replaced last, but no earlier one, or such files could pile up.
func (p *pin) renew() {
	switch g, b := p.view.generation, p.view.base; {
	case !g.ended():
		b.lastKept.Store(new(time.Now()))
	case g.handle.lastRetired.Load() == b.file.number:
		if kept := b.lastKept.Load(); kept == nil || kept.Before(p.used) {
			b.lastKept.Store(new(p.used))
		}
	}
}

// shedOverlays moves to a later commit of the file that still has the revision. That holds next to no memory.
func (p *pin) shedOverlays() {
	if spare := p.view.Flushed(); spare != nil {
		if spare.Mark().Floor <= p.revision {
			p.view, spare = spare, p.view
		}
		spare.Release()
	}
}
