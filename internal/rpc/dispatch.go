package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/serve/admit"
)

// method is one registered RPC. It has either unary or stream.
type method struct {
	name    string // "/package.Service/Method"
	service any
	door    Door // may be nil
	unary   grpc.MethodHandler
	inline  InlineHandler
	// copies is set if inline only copies a request, and its calls keep their class.
	copies    bool
	stream    *grpc.StreamDesc
	running   *gauge
	queue     *admit.Queue // one each, so that no method's crowd holds up another's calls
	class     admit.Class
	isKeyRead func(request []byte) bool
	screen    func(request []byte) error
	refusal   error
	writes    bool
	reads     bool
	stats     *methodStats
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	add := func(name string, m *method) {
		m.name, m.service = "/"+desc.ServiceName+"/"+name, service
		m.queue, m.refusal = admit.NewQueue(s.workers), s.opts.Refusal
		m.stats = s.metrics.forMethod(desc.ServiceName, name, m.stream)
		s.methods[m.name] = m
	}
	for _, d := range desc.Methods {
		add(d.MethodName, &method{unary: d.Handler, running: &s.calls})
	}
	for _, d := range desc.Streams {
		add(d.StreamName, &method{stream: &d, class: admit.Stream, running: &gauge{limit: maxMethodStreams}})
	}
}

// InlineHandler is offered a unary call on the goroutine that reads from
// thousands of connections, so it must not block or take long. The encoded
// request is only lent.
//
// If it returns true, it must call call.Hold and call.Deliver exactly once: now, or
// later from any goroutine. If it returns false, the generated handler takes the call.
type InlineHandler func(call *Stream, request []byte) bool

// Continue has a goroutine call finish, which may block, for a call that an InlineHandler took. The call
// waits its turn as one that was not taken does. Either it is refused, or finish must call Hold and Deliver.
func (s *Stream) Continue(finish func()) {
	s.schedule(&continuation{(*handlerTask)(s), finish}, s.method.class, 0)
}

type continuation struct {
	*handlerTask
	finish func()
}

func (c *continuation) Run() {
	c.method.queue.Began()
	c.finish()
}

// maxInlineRequest keeps the decoding of large requests off the poller.
const maxInlineRequest = 4 << 10

// mostUnhurried is how many inline calls in each share of a pass may be answered on
// the spot. When there are more, the poller has enough to do, and other processors can help.
const mostUnhurried = 64

// Unhurried reports whether the InlineHandler that asks has some microseconds to answer the call itself.
func (s *Stream) Unhurried() bool { return s.unhurried }

// Inline gives handler the first offer of each small call to a registered
// unary method.
func (s *Server) Inline(fullMethod string, handler InlineHandler) {
	s.unaryMethod(fullMethod).inline = handler
}

// InlineCalls is Inline for a handler that does not decode, and so is offered larger requests
// too. It is offered none that has waited so long that the method's class refuses it.
func (s *Server) InlineCalls(fullMethod string, handler InlineHandler) {
	m := s.unaryMethod(fullMethod)
	m.inline, m.copies = handler, true
}

// maxCopiedRequest takes the poller about 10 µs.
const maxCopiedRequest = 64 << 10

// offers reports whether a request with its prefix goes to the method's InlineHandler first.
func (m *method) offers(request []byte, wait admit.Wait) bool {
	switch {
	case m.inline == nil || request[0] != 0:
		return false
	case m.copies:
		return len(request) <= maxCopiedRequest && !m.class.Refuses(wait)
	}
	return len(request) <= maxInlineRequest
}

// KeyReads says which small calls to a registered unary method are of the class
// [admit.KeyRead], as are all that [Server.Inline] takes. is must be as quick as an InlineHandler.
func (s *Server) KeyReads(fullMethod string, is func(request []byte) bool) {
	s.unaryMethod(fullMethod).isKeyRead = is
}

// RefuseWith replaces Options.Refusal for a registered unary method.
func (s *Server) RefuseWith(fullMethod string, err error) { s.unaryMethod(fullMethod).refusal = err }

// CountApart gives a registered unary method its own limit in place of Options.MaxCalls,
// so that its waiting calls keep out no others.
func (s *Server) CountApart(fullMethod string, limit int64) {
	s.unaryMethod(fullMethod).running = &gauge{limit: limit}
}

// Writes marks a registered unary method whose calls clients do not repeat. A connection that is short of memory refuses
// those with a status. It resets the others, which clients report as Unavailable: that does not say that a call had no effect.
func (s *Server) Writes(fullMethod string) { s.unaryMethod(fullMethod).writes = true }

// Reads marks a registered unary method that has no effect. A reply that is ready only after the call's deadline is
// replaced by DeadlineExceeded. Other methods keep theirs, since a client may send a call again after that code.
func (s *Server) Reads(fullMethod string) { s.unaryMethod(fullMethod).reads = true }

// Renewals puts a registered streaming method in the class [admit.Renewal].
func (s *Server) Renewals(fullMethod string) { s.methods[fullMethod].class = admit.Renewal }

// schedule hands one of the stream's tasks to its method's queue. It has waited for age so far.
func (s *Stream) schedule(task admit.Task, class admit.Class, age time.Duration) {
	s.method.queue.Join(admit.Arrival{Task: task, Class: class, Client: s.conn.sock.remote, At: time.Now().Add(-age)})
}

func (s *Server) unaryMethod(fullMethod string) *method {
	m := s.methods[fullMethod]
	if m == nil || m.unary == nil {
		panic(fmt.Sprintf("rpc: %s is not a registered unary method", fullMethod))
	}
	return m
}

var errNotOneMessage = status.Error(codes.Internal, "rpc: a unary call takes exactly one whole message")

// startUnary hands a complete request, which is only lent, to its handler.
// It needs conn.mu, and lets go of it while an inline handler runs.
func (s *Stream) startUnary(request []byte) {
	c := s.conn
	if limit := c.server.opts.MaxRequest; messageSize(request)-prefixSize > limit {
		s.end(errTooLarge(messageSize(request)-prefixSize, limit))
		return
	}
	if len(request) != messageSize(request) {
		s.end(errNotOneMessage)
		return
	}
	lent := s.input == nil
	s.input = nil
	if !s.admit(len(request)) {
		return
	}
	s.noteReceived(request)
	m, small := s.method, request[0] == 0 && len(request) <= maxInlineRequest
	if m.offers(request, c.parser.wait) {
		c.parser.offered++
		s.inline, s.unhurried = true, c.parser.offered <= mostUnhurried
		c.mu.Unlock()
		taken := m.inline(s, request[prefixSize:])
		c.mu.Lock()
		if taken {
			return
		}
		s.inline = false
	}
	if request[0] == 0 {
		s.keepHead(request[prefixSize:])
	}
	class, wait := m.class, c.parser.wait
	// Finding the class costs a second decoding, so it is left until it matters.
	if m.isKeyRead != nil && small && (wait.Lasting || m.queue.Crowded()) && m.isKeyRead(request[prefixSize:]) {
		class = admit.KeyRead
	}
	if class.Refuses(wait) {
		s.refuse()
		return
	}
	if s.request = request; lent {
		s.request = bytes.Clone(request)
	}
	s.schedule((*handlerTask)(s), class, wait.Age)
}

// refuse ends a unary call that was admitted, and not started. It needs conn.mu.
func (s *Stream) refuse() {
	s.conn.server.metrics.shed.Inc()
	s.release()
	s.end(s.method.refusal)
}

// admit counts the call against the limits until release, or ends it. A
// request of this size stays in memory meanwhile. It needs conn.mu.
func (s *Stream) admit(requestSize int) bool {
	c := s.conn
	unary := s.method != nil && !s.streaming()
	if unary && admit.KeyRead.Refuses(c.parser.wait) || c.handlers >= maxConnStreams || !s.gauge().acquire() {
		c.server.metrics.shed.Inc()
		s.end(s.refusal())
		return false
	}
	c.handlers++
	c.parser.calls++
	if !s.streaming() {
		c.unary++
	}
	if requestSize > maxInlineRequest { // MaxCalls bounds the small ones
		s.requestSize = requestSize
		c.account.Add(int64(requestSize))
		s.claim.Encumber()
	}
	s.admitted = true
	s.recharge()
	return true
}

// release undoes admit. It needs conn.mu.
func (s *Stream) release() {
	c := s.conn
	s.gauge().release()
	c.handlers--
	if !s.streaming() {
		c.unary--
	}
	s.dropRequest()
	s.claim.Release()
	s.admitted = false
	s.recharge()
}

func (s *Stream) gauge() *gauge {
	if s.plain != nil {
		return &s.conn.server.plainCalls
	}
	return s.method.running
}

// handlerTask is the task of running a stream's generated handler.
type handlerTask Stream

func (t *handlerTask) Run() {
	s := (*Stream)(t)
	if s.method.queue.Began(); s.streaming() {
		s.runStream()
		return
	}
	request := s.request
	s.request = nil
	if s.pastDeadline() {
		s.reply(nil, context.DeadlineExceeded, false)
		return
	}
	decode := func(value any) error { return s.decode(request, value) }
	reply, err := s.method.unary(s.method.service, s.Context(), decode, nil)
	s.reply(reply, err, false)
}

// Refuse implements [admit.Task], which refuses only unary calls.
func (t *handlerTask) Refuse() {
	s := (*Stream)(t)
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.request = nil
	s.refuse()
}

func (s *Stream) runStream() {
	m := s.method
	if !s.deadline.IsZero() {
		// Wakes a handler that is waiting to send or receive.
		ctx := s.Context()
		context.AfterFunc(ctx, func() { s.End(ctx.Err()) })
	}
	err := m.stream.Handler(m.service, s)
	if s.parking != nil && errors.Is(err, errParked) {
		err = nil
	} else if err == nil {
		s.End(nil)
	}
	s.resume(err)
}

// parking is what stands in for a parked stream's goroutine.
type parking struct {
	step func() error
	done func()
}

var errParked = errors.New("rpc: stream is parked")

// Park lets a streaming handler give up its goroutine: it must return Park's
// result at once, and the stream stays open.
//
// From then on step is called, one call at a time, whenever RecvMsg has a
// message or io.EOF to return, and must call RecvMsg once. It may block. The
// stream ends when step returns an error, End is called or the client leaves.
// Then done is called, once.
func (s *Stream) Park(step func() error, done func()) error {
	s.parking = &parking{step, done}
	return errParked
}

// InlineMessages has take offered each small message that arrives alone while the stream is parked, in place of
// a step. The handler calls it before Park. Like an [InlineHandler], take must not block, the message is only lent,
// and the method's door does not see it. If take returns false, a step receives the message as usual.
func (s *Stream) InlineMessages(take func(message []byte) bool) { s.takeInline = take }

// offerMessage reports whether new input was one message, and has been taken inline.
// It needs conn.mu, and lets go of it meanwhile.
func (s *Stream) offerMessage(data []byte) bool {
	if !s.parked || s.takeInline == nil || s.inputEnded || len(s.input) > 0 {
		return false
	}
	if len(data) != messageSize(data) || len(data) > maxInlineRequest || data[0] != 0 {
		return false
	}
	s.parked = false // so that no step begins, and the stream is not done
	s.conn.mu.Unlock()
	taken := s.takeInline(data[prefixSize:])
	s.conn.mu.Lock()
	s.parked = true
	if !taken && !s.ended {
		return false
	}
	s.noteReceived(data)
	s.refillWindow()
	s.notify()
	return true
}

// resume runs a stream's steps until it has to wait or is over. err is the
// result of whatever ran last.
func (s *Stream) resume(err error) {
	c := s.conn
	for {
		c.mu.Lock()
		if err != nil {
			s.end(err)
		}
		if s.ended {
			break
		}
		if !s.stepReady() {
			if s.parked = true; s.method.stream.ClientStreams { // otherwise the steps may keep the one request
				s.dropRequest()
			}
			c.unlock()
			return
		}
		c.unlock()
		err = s.parking.step()
	}
	s.release()
	c.unlock()
	if s.parking != nil {
		s.parking.done()
	}
}

// notify wakes the handler, parked or waiting, if it has something to do. It
// needs conn.mu.
func (s *Stream) notify() {
	s.changed.Broadcast()
	if s.parked && (s.ended || s.stepReady()) {
		s.parked = false
		s.schedule((*resumeTask)(s), s.method.class, 0)
	}
}

type resumeTask Stream

func (t *resumeTask) Run() {
	t.method.queue.Began()
	(*Stream)(t).resume(nil)
}

// Refuse is never called, since no class of stream is refused.
func (t *resumeTask) Refuse() { panic("rpc: a stream's step was refused") }
