package watch

import (
	"runtime"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
)

// servedPerTurn is how many outboxes a sender serves before it lets other goroutines run.
const servedPerTurn = 32

// senders write what outboxes hold to their connections, as far as that needs no waiting. A goroutine for
// each would put thousands ahead of every read at a broadcast. Crowds have a lane to themselves, so they delay no other watcher.
type senders struct{ prompt, crowd lane }

func (s *senders) init() {
	s.prompt.patience, s.prompt.share = promptPatience, 2
	s.crowd.patience, s.crowd.share, s.crowd.spread = crowdPatience, 3, busySpread
}

func busySpread() time.Duration { return crowdSpread / cores.MostLinger * cores.Linger() }

// A lane is a queue of outboxes. It has goroutines only while it is not empty.
type lane struct {
	patience time.Duration
	share    int // it uses at most one processor in so many
	// spread, if set, returns how long an outbox may wait just now for the sake of requests.
	spread func() time.Duration

	mu      sync.Mutex
	waiting []waitingOutbox
	senders int
}

type waitingOutbox struct {
	*outbox
	since time.Time
}

func (l *lane) add(o *outbox) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, waitingOutbox{o, now})
	l.hire(now)
}

func (l *lane) hire(now time.Time) {
	if l.senders == 0 || l.overdue(now) > l.patience*time.Duration(l.senders) && l.senders < runtime.GOMAXPROCS(0)/l.share {
		l.senders++
		go l.send()
	}
}

// overdue returns how long past the spread the oldest outbox has waited. It needs mu, and an outbox.
func (l *lane) overdue(now time.Time) time.Duration {
	waited := now.Sub(l.waiting[0].since)
	if l.spread == nil {
		return waited
	}
	return waited - l.spread()
}

func (l *lane) mayRest() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0 && l.overdue(time.Now()) < 0
}

func (l *lane) send() {
	var scratch []Response
	for served, rested := 1, time.Now(); ; served++ {
		o := l.next()
		if o == nil {
			return
		}
		if o.serve(l, &scratch); served%servedPerTurn != 0 {
			continue
		}
		if time.Since(rested) >= spreadStint && l.mayRest() {
			time.Sleep(spreadStint)
			rested = time.Now()
		} else {
			runtime.Gosched()
		}
	}
}

// next returns nil to a sender that is no longer needed.
func (l *lane) next() (o *outbox) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.senders, l.waiting = l.senders-1, nil
		return nil
	}
	o, l.waiting[0], l.waiting = l.waiting[0].outbox, waitingOutbox{}, l.waiting[1:]
	if len(l.waiting) > 0 {
		l.hire(time.Now())
	}
	return o
}
