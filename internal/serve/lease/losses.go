package lease

// When a rack or a network fails, its machines' keys vanish with no call that the log of calls could show.

import (
	"log/slog"
	"sync"
	"time"
)

// Leases end together if, within lossWindow, at least leastLoss do, and one in lossShare of all.
const (
	lossWindow = 10 * time.Second
	leastLoss  = 20
	lossShare  = 20
)

// losses counts the leader's expiries, and logs once for each window that has many.
type losses struct {
	mu     sync.Mutex
	began  time.Time
	count  int
	logged bool
}

func (l *losses) note(expired, left int, log *slog.Logger) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.began) > lossWindow {
		l.began, l.count, l.logged = time.Now(), 0, false
	}
	l.count += expired
	if !l.logged && l.count >= leastLoss && l.count*lossShare >= l.count+left {
		l.logged = true
		log.Warn("many leases have expired together, and more may follow", "expired", l.count, "left", left)
	}
}
