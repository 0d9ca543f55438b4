package census

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// departures remembers the read replicas that have been below this one, since one that restarts is in no census meanwhile.
type departures struct {
	mu   sync.Mutex
	seen map[uint64]sighting
}

type sighting struct {
	card Card
	at   time.Time
}

// note takes the cards that are below now, and returns the others of the last goneFor.
func (d *departures) note(below []Card) (gone []Card) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.seen == nil {
		d.seen = map[uint64]sighting{}
	}
	now := time.Now()
	for _, card := range below {
		card.Fit, card.Watches = false, 0
		d.seen[card.ID] = sighting{card, now}
	}
	for id, last := range d.seen {
		if age := now.Sub(last.at); age > goneFor {
			delete(d.seen, id)
		} else if age > 0 {
			gone = append(gone, last.card)
		}
	}
	return gone
}

// NoteDepartures keeps track of the read replicas below this one, until ctx ends. It sends nothing.
func (c *Census) NoteDepartures(ctx context.Context) {
	for wait.Beat(ctx, freshFor) {
		c.departures.note(c.Below())
	}
}
