package rpc

import "time"

// A tally is what a connection's calls have yet to add to their method's series. Every processor
// writes to those, so calls that share a read or a write also share one addition.
type tally struct {
	method                   *methodStats // nil if there is nothing to add
	started, received, sent  uint32
	receivedBytes, sentBytes uint64
	// ok counts calls that have ended well, all of which arrived at one time.
	ok      uint32
	arrived time.Time
}

// of returns the tally, ready for counts of this method.
func (t *tally) of(m *method) *tally {
	if t.method != m.stats {
		t.publish()
		t.method = m.stats
	}
	return t
}

func (t *tally) publish() {
	if t.method != nil {
		t.method.add(t)
		*t = tally{}
	}
}

// countEnd and the other counts need conn.mu.
func (t *tally) countEnd(s *Stream) {
	if s.outcome != nil {
		s.method.stats.addFailure(s.outcome.Code(), time.Since(s.started))
		return
	}
	if t.ok > 0 && !t.arrived.Equal(s.started) {
		t.publish()
	}
	t.of(s.method).ok++
	t.arrived = s.started
}

func (t *tally) countReceived(m *method, message []byte) {
	t.of(m).received++
	t.receivedBytes += uint64(len(message) - prefixSize)
}

// countSent ignores plain HTTP, which has no method.
func (t *tally) countSent(m *method, messages, size int) {
	if m != nil {
		t.of(m).sent += uint32(messages)
		t.sentBytes += uint64(size)
	}
}
