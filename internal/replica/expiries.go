package replica

import (
	"log/slog"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/state"
)

// leaseEndWindow is the time over which ends are summed. A fleet's leases expire one by one.
const leaseEndWindow = 5 * time.Second

// A leaseEndLog has the leader say when leases took many keys with them.
type leaseEndLog struct {
	leading func() bool
	logger  *slog.Logger

	mu  sync.Mutex
	sum state.LeaseEnds // of the open window, if there is one
}

func (l *leaseEndLog) note(ends state.LeaseEnds) {
	if ends.Keys == 0 || !l.leading() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sum.Keys == 0 {
		time.AfterFunc(leaseEndWindow, l.endWindow)
	}
	l.sum.Add(ends)
}

func (l *leaseEndLog) endWindow() {
	l.mu.Lock()
	sum := l.sum
	l.sum = state.LeaseEnds{}
	l.mu.Unlock()
	if sum.Keys >= activity.LargeDelete {
		l.logger.Info("leases ended with many keys", "leases", sum.Leases, "keys", sum.Keys, "revision", sum.Revision)
	}
}
