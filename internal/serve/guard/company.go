package guard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// company knows whether the cluster has more than one user just now: from all its writes, and from this replica's
// reads. A flood that has no company harms nobody, and is not held back.
type company struct {
	assumed bool
	// loner is the credential of a user who floods and seems to be alone. Only then are reads looked at.
	loner atomic.Pointer[state.Credential]

	mu                sync.Mutex
	last              string
	lastAt, severalAt time.Time
}

// Accompanied reports whether a user who floods has company. If not, others' reads are looked for.
func (g *Guard) Accompanied(user string, credential state.Credential) bool {
	c := &g.company
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !c.present(now) {
		c.loner.Store(&credential)
		c.note(state.Writers{Last: user}, now) // since it may write nothing
	}
	return c.present(now)
}

func (c *company) meet(seen state.Writers) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(seen, time.Now())
}

func (c *company) note(seen state.Writers, now time.Time) {
	if seen.Several || seen.Last != c.last && now.Sub(c.lastAt) < companyTime {
		c.severalAt = now
		if c.loner.Load() != nil {
			c.loner.Store(nil)
		}
	}
	c.last, c.lastAt = seen.Last, now
}

func (c *company) present(now time.Time) bool { return c.assumed || now.Sub(c.severalAt) < companyTime }

// awaits reports whether a read with this credential may be news. It needs no lock.
func (c *company) awaits(reader state.Credential) bool {
	loner := c.loner.Load()
	return loner != nil && !loner.Resembles(reader)
}
