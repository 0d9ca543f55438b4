package watch

import (
	"runtime"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
)

// servedPerTurn is how many outboxes a sender serves before it lets other goroutines run.
const servedPerTurn = 32

// A busy replica has a crowd's events out within dueSpreads times their spread, with as few senders as that takes.
const dueSpreads = 1.75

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
	cost    time.Duration // a moving average of what one outbox takes a sender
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
	if l.senders == 0 || l.needsHelp(now) && l.senders < runtime.GOMAXPROCS(0)/l.share {
		l.senders++
		go l.send()
	}
}

// needsHelp needs mu, an outbox and a sender.
func (l *lane) needsHelp(now time.Time) bool {
	return l.overdue(now) > l.patience*time.Duration(l.senders) && !l.onTime(now)
}

// onTime reports whether the senders will be through before the oldest outbox is due. It needs what needsHelp does.
func (l *lane) onTime(now time.Time) bool {
	if l.spread == nil {
		return false
	}
	left := l.cost * time.Duration(len(l.waiting)) / time.Duration(l.senders)
	return float64(now.Sub(l.waiting[0].since)+left) < dueSpreads*float64(l.spread())
}

// overdue returns how long past the spread the oldest outbox has waited. It needs mu, and an outbox.
func (l *lane) overdue(now time.Time) time.Duration {
	waited := now.Sub(l.waiting[0].since)
	if l.spread == nil {
		return waited
	}
	return waited - l.spread()
}

func (l *lane) mayRest(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0 && l.overdue(now) < 0 && l.onTime(now)
}

// noteTurn takes how long servedPerTurn outboxes took, with the wait for a processor.
func (l *lane) noteTurn(took time.Duration) {
	const weight = 64 // so that one stall hires nobody
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cost += (took/servedPerTurn - l.cost) / weight
}

func (l *lane) send() {
	var scratch []Response
	rested := time.Now()
	for began := rested; l.takeTurn(&scratch); began = time.Now() {
		runtime.Gosched()
		l.noteTurn(time.Since(began))
		if time.Since(rested) >= spreadStint && l.mayRest(time.Now()) {
			time.Sleep(spreadStint)
			rested = time.Now()
		}
	}
}

// takeTurn reports false to a sender that is no longer needed.
func (l *lane) takeTurn(scratch *[]Response) bool {
	for range servedPerTurn {
		o := l.next()
		if o == nil {
			return false
		}
		o.serve(l, scratch)
	}
	return true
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
		memory.PrefetchToChange(l.waiting[0].outbox)
		l.hire(time.Now())
	}
	return o
}
