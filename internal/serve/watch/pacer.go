package watch

import (
	"slices"
	"time"
)

// A pacer keeps a backlog to the speed of a crowd's clients. The hub is faster than they are, and the watchers
// of a full stream drop out of their cohort and need the same events again. A few slow clients hold nobody up.
type pacer struct {
	fed   []*Stream
	most  int       // of them may be filling
	until time.Time // zero between waits. New events, which go out meanwhile, must not put it off
	poll  *time.Timer
}

func (p *pacer) init(wake func()) {
	p.poll = time.AfterFunc(pacerPoll, wake)
	p.poll.Stop()
}

// feed notes a stream that is being given part of a backlog.
func (p *pacer) feed(s *Stream) {
	if !s.fed {
		s.fed, p.fed = true, append(p.fed, s)
	}
}

// holds reports whether the next delivery of a backlog should wait. If so, the hub is woken to ask again.
func (p *pacer) holds() bool {
	if len(p.fed) == 0 {
		return false
	}
	if p.until.IsZero() {
		p.most, p.until = max(len(p.fed)/fillingShare, leastFilling)-1, time.Now().Add(pacerTimeout)
	}
	p.fed = slices.DeleteFunc(p.fed, func(s *Stream) bool {
		filling := s.out.filling()
		s.fed, s.slow = filling && !s.slow, filling && s.slow
		return !s.fed
	})
	crowded := len(p.fed) > p.most
	if crowded && time.Now().Before(p.until) {
		p.poll.Reset(pacerPoll)
		return true
	}
	for _, s := range p.fed {
		s.fed, s.slow = false, crowded
	}
	p.fed, p.until = slices.Delete(p.fed, 0, len(p.fed)), time.Time{}
	return false
}

// filling reports whether a few more deliveries would leave the outbox without room.
func (o *outbox) filling() bool {
	queued := o.bytes.Load()
	return queued >= streamBytes/4 || queued > 0 && o.ledger.bytes.Load() >= sharedBytes/2
}
