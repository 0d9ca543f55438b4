package read

import (
	"maps"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// pinsPeriod is how often the pins of scans are looked over.
	pinsPeriod = time.Second
	// lentIdleTime is how long a pin is kept for a peer that asks for no more, and may have died.
	lentIdleTime = 2 * time.Minute
	// lingerTime is the same once the scan seems over. It outlasts the peer's tries for a reply that was lost.
	lingerTime = 3 * resumePatience
)

// pins holds the view of each scan between its pieces, so that neither compaction nor
// a swap takes its revision away. A scan that loses its pin goes on if the revision is still there.
type pins struct {
	mu     sync.Mutex
	held   map[uint64]*pin // by the scan's ID
	timer  *time.Timer     // runs while there are any
	closed bool
}

type pin struct {
	view     *backend.View
	revision int64
	lent     bool // the scan is a peer's
	over     bool // and its latest piece was the last, or failed
	used     time.Time
}

// view returns a scan's view, which the caller must release, or nil.
func (p *pins) view(id uint64) *backend.View {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.held[id]
	if held == nil {
		return nil
	}
	held.used, held.over = time.Now(), false
	held.view.Retain()
	return held.view
}

// keep retains a view for a scan that has none.
func (p *pins) keep(id uint64, kept pin) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.held[id] != nil {
		return
	}
	if p.timer == nil {
		p.held, p.timer = map[uint64]*pin{}, time.AfterFunc(pinsPeriod, p.tend)
	}
	kept.view.Retain()
	kept.used = time.Now()
	p.held[id] = &kept
}

func (p *pins) drop(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.held[id]; held != nil {
		held.view.Release()
		delete(p.held, id)
	}
}

// linger drops a peer's pin after lingerTime, unless it is used again.
func (p *pins) linger(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.held[id]; held != nil {
		held.used, held.over = time.Now(), true
	}
}

func (p *pins) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, held := range p.held {
		held.view.Release()
	}
	p.held, p.closed = nil, true
}

func (p *pins) tend() {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.held, func(_ uint64, held *pin) bool {
		if held.useful() {
			held.shedOverlays()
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
		if p.over {
			return time.Since(p.used) < lingerTime
		}
		return !p.lent || time.Since(p.used) < lentIdleTime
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
