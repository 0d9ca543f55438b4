package watch

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A lane takes on another sender each time that its oldest outbox has waited this much longer.
	promptPatience = time.Millisecond
	crowdPatience  = 100 * time.Millisecond
	// servedPerTurn is how many outboxes a sender serves before it lets other goroutines run.
	servedPerTurn = 32
)

// senders write what outboxes hold to their connections, as far as that needs no waiting. A goroutine for
// each would put thousands ahead of every read at a broadcast. Crowds have a lane to themselves, so they delay no other watcher.
type senders struct{ prompt, crowd lane }

func (s *senders) init() {
	s.prompt.patience, s.prompt.share = promptPatience, 2
	s.crowd.patience, s.crowd.share = crowdPatience, 3
}

// A lane is a queue of outboxes. It has goroutines only while it is not empty.
type lane struct {
	patience time.Duration
	share    int // it uses at most one processor in so many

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
	if l.senders == 0 || now.Sub(l.waiting[0].since) > l.patience*time.Duration(l.senders) && l.senders < runtime.GOMAXPROCS(0)/l.share {
		l.senders++
		go l.send()
	}
}

func (l *lane) send() {
	var scratch []Response
	for served := 1; ; served++ {
		o := l.next()
		if o == nil {
			return
		}
		if o.serve(l, &scratch); served%servedPerTurn == 0 {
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
