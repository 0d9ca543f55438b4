package rpc

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/serve/admit"
)

// A runner admits a stream's call, and runs its handler: inline, on a worker, or a step at a time.
type runner struct {
	request   []byte   // of a unary call, on its way to a worker
	parking   *parking // set by the handler
	unhurried bool
	inline    bool // an InlineHandler has it

	// Guarded by conn.mu.
	admitted    bool // a handler has it
	parked      bool // and has no goroutine now
	requestSize int  // for the budget
}

// startUnary hands a complete request, which is only lent, to its handler.
// It needs conn.mu, and lets go of it while an inline handler runs.
func (run *runner) startUnary(s *Stream, request []byte) {
	c := s.conn
	if limit := c.server.opts.MaxRequest; messageSize(request)-prefixSize > limit {
		s.end(errTooLarge(messageSize(request)-prefixSize, limit))
		return
	}
	if len(request) != messageSize(request) {
		s.end(errNotOneMessage)
		return
	}
	lent := s.in.bytes == nil
	s.in.bytes = nil
	c.parser.calls++
	s.noteRequest(request)
	m, wait, small := s.method, c.parser.wait(), request[0] == 0 && len(request) <= maxInlineRequest
	if m.class.Refuses(admit.Wait{Late: wait.Late}) {
		c.server.metrics.shed.Inc()
		s.end(m.refusal)
		return
	}
	if !run.admit(s, len(request)) {
		return
	}
	s.countReceived(request)
	if m.inline != nil && small {
		c.parser.offered++
		run.inline, run.unhurried = true, c.parser.offered <= mostUnhurried
		c.mu.Unlock()
		taken := m.inline(s, request[prefixSize:])
		c.mu.Lock()
		if taken {
			return
		}
		run.inline = false
	}
	class := m.class
	// Finding the class costs a second decoding, so it is left until it matters.
	if m.isKeyRead != nil && small && m.queue.Crowded() && m.isKeyRead(request[prefixSize:]) {
		class = admit.KeyRead
	}
	if run.request = request; lent {
		run.request = bytes.Clone(request)
	}
	run.schedule(s, (*handlerTask)(s), class, wait.Age)
}

// schedule hands one of the stream's tasks to its method's queue. It has waited for age so far.
func (run *runner) schedule(s *Stream, task admit.Task, class admit.Class, age time.Duration) {
	s.method.queue.Join(admit.Arrival{Task: task, Class: class, Client: s.conn.sock.remote, At: time.Now().Add(-age)})
}

// refuse ends a unary call that was admitted, and not started. It needs conn.mu.
func (run *runner) refuse(s *Stream) {
	s.conn.server.metrics.shed.Inc()
	run.release(s)
	s.end(s.method.refusal)
}

// admit counts the call against the limits until release, or ends it. A
// request of this size stays in memory meanwhile. It needs conn.mu.
func (run *runner) admit(s *Stream, requestSize int) bool {
	c := s.conn
	if c.handlers >= maxConnStreams || !run.gauge(s).acquireWithin(run.gauge(s).limitFor(c.handlers)) {
		c.server.metrics.shed.Inc()
		s.end(s.refusal())
		return false
	}
	c.handlers++
	if !s.streaming() {
		c.unary++
	}
	if requestSize > maxInlineRequest { // MaxCalls bounds the small ones
		run.requestSize = requestSize
		c.account.Add(int64(requestSize))
	}
	run.admitted = true
	s.recharge()
	return true
}

// release undoes admit. It needs conn.mu.
func (run *runner) release(s *Stream) {
	c := s.conn
	run.gauge(s).release()
	c.handlers--
	if !s.streaming() {
		c.unary--
	}
	if run.requestSize > 0 {
		c.account.Add(-int64(run.requestSize))
	}
	s.claim.Release()
	run.admitted = false
	s.recharge()
}

func (run *runner) gauge(s *Stream) *gauge {
	if s.plain != nil {
		return &s.conn.server.plainCalls
	}
	return s.method.running
}

func (run *runner) runStream(s *Stream) {
	m := s.method
	if !s.deadline.IsZero() {
		// Wakes a handler that is waiting to send or receive.
		ctx := s.Context()
		context.AfterFunc(ctx, func() { s.End(ctx.Err()) })
	}
	err := m.stream.Handler(m.service, s)
	if run.parking != nil && errors.Is(err, errParked) {
		err = nil
	} else if err == nil {
		s.End(nil)
	}
	run.resume(s, err)
}

// resume runs a stream's steps until it has to wait or is over. err is the
// result of whatever ran last.
func (run *runner) resume(s *Stream, err error) {
	c := s.conn
	for {
		c.mu.Lock()
		if err != nil {
			s.end(err)
		}
		if s.ended {
			break
		}
		if !run.stepReady(s) {
			run.parked = true
			c.unlock()
			return
		}
		c.unlock()
		err = run.parking.step()
	}
	run.release(s)
	c.unlock()
	if run.parking != nil {
		run.parking.done()
	}
}

func (run *runner) stepReady(s *Stream) bool { return s.in.receivable(s) && !s.in.sawEOF }

// notify wakes the handler, parked or waiting, if it has something to do. It
// needs conn.mu.
func (run *runner) notify(s *Stream) {
	s.changed.Broadcast()
	if run.parked && (s.ended || run.stepReady(s)) {
		run.parked = false
		run.schedule(s, (*resumeTask)(s), s.method.class, 0)
	}
}
