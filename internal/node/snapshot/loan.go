package snapshot

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A loan is a pinned image. It outlives a broken
// connection for a while, so that the receiver can come back for the rest.
type loan struct {
	image  *backend.Checkpoint
	ticket uint64 // names the image; never zero
	began  time.Time

	// One of these is set, under loans.mu.
	sender *sender
	lapse  *time.Timer
}

// loans is a donor's loans.
type loans struct {
	mu       sync.Mutex
	byTicket map[uint64]*loan
}

// open lends an image to a sender, which must park or end the loan.
func (all *loans) open(image *backend.Checkpoint, s *sender) *loan {
	l := &loan{image: image, ticket: rand.Uint64() | 1, began: time.Now(), sender: s}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byTicket[l.ticket] = l
	return l
}

// interrupt stops the sender that has a loan, if one does: a receiver often notices
// a broken connection first. It reports false if that sender is stuck for longer than limit.
func (all *loans) interrupt(ticket uint64, limit time.Duration) bool {
	var s *sender
	all.mu.Lock()
	if l := all.byTicket[ticket]; l != nil {
		s = l.sender
	}
	all.mu.Unlock()
	if s == nil {
		return true
	}
	_ = s.conn.Close()
	select {
	case <-s.finished:
		return true
	case <-time.After(limit):
		return false
	}
}

// resume gives a parked loan to a sender. It returns nil if there is no such loan.
func (all *loans) resume(ticket uint64, s *sender) *loan {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.byTicket[ticket]
	if l == nil || l.sender != nil || !l.lapse.Stop() {
		return nil
	}
	l.sender, l.lapse = s, nil
	return l
}

// park keeps a loan for a time, unless too many are kept already.
func (all *loans) park(l *loan, keep time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.byTicket) > 2*maxSends {
		keep = 0
	}
	l.sender, l.lapse = nil, time.AfterFunc(keep, func() { all.end(l) })
}

func (all *loans) end(l *loan) {
	all.mu.Lock()
	delete(all.byTicket, l.ticket)
	all.mu.Unlock()
	l.image.Release()
}
