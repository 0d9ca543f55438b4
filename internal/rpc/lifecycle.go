package rpc

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
)

// This file takes a call from its frames to its handler. Everything here needs conn.mu.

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
	if refusal := c.server.httpRefusal(r, md); refusal != nil {
		c.writeHeaders(block.stream, refusal, http2.FlagHeadersEndStream)
		if !block.endStream {
			c.writeReset(block.stream, http2.ErrCodeNo)
		}
		return
	}
	short := !c.affordsCall(0)
	if c.streams.count >= maxConnStreams || short && (!md.grpc || !c.server.isWrite(r.path)) {
		c.server.metrics.shed.Inc()
		c.writeReset(block.stream, http2.ErrCodeRefusedStream)
		return
	}
	s := c.newStream(block.stream, md, c.parser.now)
	if md != c.metadata {
		s.headerSize = md.size()
	}
	c.streams.add(s)
	if !md.grpc {
		s.plain = &plainCall{stream: s, verb: r.verb, path: r.path}
		s.headerSize += len(r.verb) + len(r.path)
	}
	if c.headerBytes += s.headerSize; md.grpc {
		err := s.route(r)
		if err == nil && short {
			c.server.metrics.shed.Inc()
			err = s.refusal()
		}
		if err != nil {
			s.inputEnded = block.endStream
			s.end(err)
			return
		}
	}
	s.onInput(nil, block.endStream)
	s.startIfStreaming()
}

// httpRefusal returns the response to a request that is half gRPC, or nil. Its sender
// may know nothing of gRPC, and would take the usual status of 200 for a success.
func (s *Server) httpRefusal(r request, md *metadataSet) []byte {
	switch {
	case md.grpc && r.verb != http.MethodPost:
		return notAPost
	case !md.grpc && s.methods[r.path] != nil:
		return wrongContentType
	}
	return nil
}

func (s *Server) isWrite(fullMethod string) bool {
	m := s.methods[fullMethod]
	return m != nil && m.writes
}

func (c *conn) newStream(id uint32, md *metadataSet, now time.Time) *Stream {
	s := &Stream{started: now, crowded: c.unary > 0}
	s.id, s.conn, s.metadata, s.call = id, c, md, s
	s.window, s.claim, s.changed.L = c.streamWindow, c.account.Claim(), &c.mu
	return s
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
	if e := s.metadata.encoding; e != "" && e != "identity" && e != "gzip" {
		s.trailer = metadata.Pairs("grpc-accept-encoding", "gzip")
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
	if s.offerMessage(data) {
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

// onEnd tells the handler that the call is over.
func (s *Stream) onEnd() {
	if s.method != nil {
		s.noteEnd()
	}
	if s.cancel != nil {
		s.cancel()
	}
	s.notify()
}
