package rpc

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
)

// This file is a stream as the connection sees it. Everything here needs conn.mu.

// open starts the stream that a client's header block asks for.
func (c *conn) open(block headerBlock, fields []hpack.HeaderField) {
	r, rest, ok := splitRequest(fields)
	var md *metadataSet
	if ok {
		md = c.metadataFor(rest)
	}
	if md == nil {
		c.writeReset(block.stream, http2.ErrCodeProtocol)
		return
	}
	if c.streams.count >= maxConnStreams || !c.affords(0) {
		c.server.metrics.shed.Inc()
		c.writeReset(block.stream, http2.ErrCodeRefusedStream)
		return
	}
	s := &Stream{conn: c, id: block.stream, metadata: md, window: c.streamWindow, started: c.parser.now, claim: c.account.Claim()}
	s.changed.L = &c.mu
	if md != c.metadata {
		s.headerSize = md.size()
	}
	c.streams.add(s)
	if !md.grpc {
		s.plain = &plainCall{stream: s, verb: r.verb, path: r.path}
		s.headerSize += len(r.verb) + len(r.path)
	}
	if c.headerBytes += s.headerSize; md.grpc {
		if err := s.route(r); err != nil {
			s.inputEnded = block.endStream
			s.end(err)
			return
		}
	}
	s.onInput(nil, block.endStream)
	s.startIfStreaming()
}

func (s *Stream) startIfStreaming() {
	if s.streaming() && !s.ended && s.admit(0) {
		s.schedule((*handlerTask)(s), s.method.class, 0)
	}
}

// route finds a gRPC call's method and deadline.
func (s *Stream) route(r request) error {
	if s.method = s.conn.server.methods[r.path]; s.method == nil {
		return status.Errorf(codes.Unimplemented, "unknown method %.200q", r.path)
	}
	s.conn.tally.of(s.method).started++
	if r.verb != http.MethodPost {
		return status.Error(codes.Internal, "rpc: a gRPC request must be a POST")
	}
	if e := s.metadata.encoding; e != "" && e != "identity" && e != "gzip" {
		return status.Errorf(codes.Unimplemented, "rpc: unknown compression %.40q; use gzip", e)
	}
	if r.timeout != "" {
		timeout, ok := parseTimeout(r.timeout)
		if !ok {
			return status.Errorf(codes.Internal, "rpc: malformed grpc-timeout %.40q", r.timeout)
		}
		// The pass may have begun before the client sent this. A deadline
		// counted from then could pass here first, and clients resend on that.
		s.deadline = time.Now().Add(timeout)
	}
	if check := s.conn.server.opts.Check; check != nil {
		return check(s)
	}
	return nil
}

func (s *Stream) streaming() bool { return s.method != nil && s.method.stream != nil }

// onInput takes request bytes, which are only lent.
func (s *Stream) onInput(data []byte, last bool) {
	s.inputEnded = last
	if s.ended {
		return
	}
	if last && len(s.input) == 0 && s.method != nil && !s.streaming() {
		s.startUnary(data) // the usual case: no need to copy
		return
	}
	s.keepInput(data)
	s.recharge()
	if err := s.checkInput(); err != nil {
		s.end(err)
		return
	}
	s.refillWindow()
	switch {
	case s.streaming():
		s.notify()
	case last && s.plain != nil:
		s.plain.start()
	case last:
		s.startUnary(s.input)
	}
}

// keepInput appends data. It makes room for the rest of a large message, but
// trusts the stated size only a few times as far as what has arrived.
func (s *Stream) keepInput(data []byte) {
	if need := len(s.input) + len(data); need > cap(s.input) && s.plain == nil {
		start := s.input
		if len(start) == 0 {
			start = data
		}
		s.input = slices.Grow(s.input, max(need, min(messageSize(start), 4*need))-len(s.input))
	}
	s.input = append(s.input, data...)
}

func (s *Stream) checkInput() error {
	size := len(s.input)
	if s.plain == nil {
		size = messageSize(s.input) - prefixSize
	}
	switch limit := s.conn.server.opts.MaxRequest; {
	case size > limit:
		return errTooLarge(size, limit)
	case s.plain == nil && !s.streaming() && len(s.input) > prefixSize+size:
		return errNotOneMessage
	case len(s.input) > memory.Allowance && !s.conn.affords(0):
		s.conn.server.metrics.shed.Inc()
		return s.refusal()
	}
	return nil
}

// refusal returns the error for a call that is turned away for overload. That of a unary call says that it had no effect.
func (s *Stream) refusal() error {
	if s.method == nil || s.streaming() {
		return errOverloaded
	}
	return s.method.refusal
}

// refillWindow lets the client send more, unless the handler has a message to
// get on with.
func (s *Stream) refillWindow() {
	if s.owed >= streamWindow/4 && !s.inputEnded && (s.plain != nil || !hasMessage(s.input)) {
		s.conn.writeWindowUpdate(s.id, s.owed)
		s.owed = 0
	}
}

// takeMessage removes the whole message that the input starts with.
func (s *Stream) takeMessage() []byte {
	size := messageSize(s.input)
	message, rest := s.input[:size], s.input[size:]
	switch {
	case len(rest) == 0:
		rest = nil
	case !hasMessage(rest):
		rest = bytes.Clone(rest) // or a few bytes could pin a large array
	}
	s.input = rest
	s.recharge()
	s.refillWindow()
	s.wakeLocalCaller()
	return message
}

// recharge brings the stream's share of the budget up to date.
func (s *Stream) recharge() {
	charge := 0
	if !s.gone {
		charge = cap(s.input) + s.unsentSize + s.headerSize
		if !s.admitted {
			charge += streamCost
		}
	}
	s.conn.streamBytes += charge - s.charge
	s.charge = charge
}

func (s *Stream) writeResponseHeaders() {
	if s.headersSent {
		return
	}
	s.headersSent = true
	block := plainHeaders
	if s.header != nil {
		block = encodeFields(grpcResponse, metadataFields(s.header))
	}
	s.conn.writeHeaders(s.id, block, 0)
}

// end settles the call's outcome, if nothing has yet. The client hears of it
// after any message that is queued.
func (s *Stream) end(err error) {
	if s.ended {
		return
	}
	s.outcome = statusOf(err)
	s.stop()
	if len(s.unsent) == 0 {
		s.writeEnd()
	}
}

// stop tells the handler that the call is over.
func (s *Stream) stop() {
	s.ended, s.input = true, nil
	s.recharge()
	if s.method != nil {
		s.conn.tally.countEnd(s)
	}
	if s.cancel != nil {
		s.cancel()
	}
	s.notify()
}

// onSent is called when the queued message has all been written.
func (s *Stream) onSent() {
	s.unsent, s.unsentSize = nil, 0
	s.unsentClaim.Release()
	s.recharge()
	s.changed.Broadcast()
	if s.ended {
		s.writeEnd()
	}
}

func (s *Stream) writeEnd() {
	c := s.conn
	switch {
	case s.partsDue > 0:
		// Clients take a status inside a message for a broken reply. They report this as Unavailable, and may ask again.
		s.reset(http2.ErrCodeRefusedStream)
		return
	case s.plain != nil:
		s.plain.writeEnd()
	case !s.admitted && s.outcome == c.server.refusal.status && !s.headersSent:
		c.writeHeaders(s.id, c.server.refusal.block, http2.FlagHeadersEndStream)
	case !s.headersSent && s.header == nil:
		c.writeHeaders(s.id, encodeFields(grpcResponse, statusFields(s.outcome), metadataFields(s.trailer)), http2.FlagHeadersEndStream)
	case s.outcome == nil && s.trailer == nil:
		s.writeResponseHeaders()
		c.writeHeaders(s.id, okTrailers, http2.FlagHeadersEndStream)
	default:
		s.writeResponseHeaders()
		c.writeHeaders(s.id, encodeFields(statusFields(s.outcome), metadataFields(s.trailer)), http2.FlagHeadersEndStream)
	}
	if !s.inputEnded {
		c.writeReset(s.id, http2.ErrCodeNo)
	}
	s.drop()
}

// reset aborts the stream for the client's fault.
func (s *Stream) reset(code http2.ErrCode) {
	s.conn.writeReset(s.id, code)
	s.drop()
}

var cancelled = statusOf(errStreamGone)

// drop removes the stream from its connection. Its handler may still be running.
func (s *Stream) drop() {
	c := s.conn
	c.streams.remove(s)
	c.headerBytes, s.headerSize = c.headerBytes-s.headerSize, 0
	if s.inQueue && c.phase < closing {
		c.waiting = slices.DeleteFunc(c.waiting, func(other *Stream) bool { return other == s })
	}
	s.gone, s.inQueue, s.unsent = true, false, nil
	s.unsentClaim.Release()
	s.recharge()
	if !s.ended {
		s.outcome = cancelled
		s.stop()
	}
}
