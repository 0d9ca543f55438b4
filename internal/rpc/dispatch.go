package rpc

import (
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/serve/admit"
)

// method is one registered RPC. It has either unary or stream.
type method struct {
	name       string // "/package.Service/Method"
	service    any
	unary      grpc.MethodHandler
	inline     InlineHandler
	stream     *grpc.StreamDesc
	running    *gauge
	queue      *admit.Queue // one each, so that no method's crowd holds up another's calls
	class      admit.Class
	isKeyRead  func(request []byte) bool
	screen     func(request []byte) error
	refusal    error
	ownRefusal bool // it is not the server's
	stats      *methodStats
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

// maxInlineRequest keeps the decoding of large requests off the poller.
const maxInlineRequest = 4 << 10

// mostUnhurried is how many inline calls in each share of a pass may be answered on
// the spot. When there are more, the poller has enough to do, and other processors can help.
const mostUnhurried = 64

// Unhurried reports whether the InlineHandler that asks has some microseconds to answer the call itself.
func (s *Stream) Unhurried() bool { return s.run.unhurried }

// Inline gives handler the first offer of each small call to a registered
// unary method.
func (s *Server) Inline(fullMethod string, handler InlineHandler) {
	s.unaryMethod(fullMethod).inline = handler
}

// KeyReads says which small calls to a registered unary method are of the class
// [admit.KeyRead], as are all that are taken inline. is must be as quick as an InlineHandler.
func (s *Server) KeyReads(fullMethod string, is func(request []byte) bool) {
	s.unaryMethod(fullMethod).isKeyRead = is
}

// RefuseWith replaces Options.Refusal for a registered unary method.
func (s *Server) RefuseWith(fullMethod string, err error) {
	m := s.unaryMethod(fullMethod)
	m.refusal, m.ownRefusal = err, true
}

// Renewals puts a registered streaming method in the class [admit.Renewal].
func (s *Server) Renewals(fullMethod string) { s.methods[fullMethod].class = admit.Renewal }

func (s *Server) unaryMethod(fullMethod string) *method {
	m := s.methods[fullMethod]
	if m == nil || m.unary == nil {
		panic(fmt.Sprintf("rpc: %s is not a registered unary method", fullMethod))
	}
	return m
}

var errNotOneMessage = status.Error(codes.Internal, "rpc: a unary call takes exactly one whole message")

// limitFor keeps the last quarter for connections that have few calls, so that a few floods refuse nobody else.
func (g *gauge) limitFor(calls int) int64 {
	if calls < fewCalls {
		return g.limit
	}
	return g.limit - g.limit/4
}

// handlerTask is the task of running a stream's generated handler.
type handlerTask Stream

func (t *handlerTask) Run() {
	s := (*Stream)(t)
	if s.method.queue.Began(); s.streaming() {
		s.run.runStream(s)
		return
	}
	request := s.run.request
	s.run.request = nil
	decode := func(value any) error { return s.decode(request, value) }
	reply, err := s.method.unary(s.method.service, s.Context(), decode, nil)
	s.reply(reply, err, false)
}

// Refuse implements [admit.Task], which refuses only unary calls.
func (t *handlerTask) Refuse() {
	s := (*Stream)(t)
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.run.request = nil
	s.run.refuse(s)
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
	s.run.parking = &parking{step, done}
	return errParked
}

type resumeTask Stream

func (t *resumeTask) Run() {
	t.method.queue.Began()
	t.run.resume((*Stream)(t), nil)
}

// Refuse is never called, since no class of stream is refused.
func (t *resumeTask) Refuse() { panic("rpc: a stream's step was refused") }
