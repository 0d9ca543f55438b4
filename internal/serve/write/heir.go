package write

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/route"
)

// An heir is the applier as the window sees it. A wide command that a new leader finds in its log
// never passed its window, and may be long. So it counts as long until it is applied. Otherwise
// whatever waited for the election, such as the voters' reports of a restart, would get in behind it.
type heir struct {
	LongCommands
	routes   *route.Table
	lastWide func() uint64

	mu sync.Mutex
	// wide is the last such command that the leader of term found, or zero.
	term, wide uint64
}

func (h *heir) LastLong() time.Time {
	if h.InLong() {
		return time.Now()
	}
	return h.LongCommands.LastLong()
}

func (h *heir) InLong() bool { return h.Applied() < h.inherited() || h.LongCommands.InLong() }

func (h *heir) AwaitLong(ctx context.Context) error {
	if err := h.Await(ctx, h.inherited()); err != nil {
		return err
	}
	return h.LongCommands.AwaitLong(ctx)
}

// inherited searches the log once in each term in which this replica leads.
func (h *heir) inherited() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch way, _ := h.routes.Get(); {
	case !way.Leading:
		return 0
	case way.Term != h.term:
		h.term, h.wide = way.Term, h.lastWide()
	}
	return h.wide
}
