package rpc

import (
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file is a stream as the connection sees it. Everything here needs conn.mu.

// open starts the stream that a client's header block asks for.
func (c *conn) open(block headerBlock, fields []hpack.HeaderField) {
	r, rest, ok := splitRequest(fields)
	var md *metadataSet
	if ok {
		md = c.headers.metadataFor(c.parser, rest)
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
	s := &Stream{conn: c, id: block.stream, metadata: md, out: sender{window: c.streamWindow}, started: c.parser.now, claim: c.account.Claim()}
	s.changed.L = &c.mu
	if md != c.headers.metadata {
		s.headerSize = md.size()
	}
	c.streams.add(s)
	if !md.grpc {
		s.plain = &plainCall{stream: s, verb: r.verb, path: r.path}
		s.headerSize += len(r.verb) + len(r.path)
	} else if err := s.route(r); err != nil {
		s.in.ended = block.endStream
		s.end(err)
		return
	}
	s.in.onInput(s, nil, block.endStream)
	if s.streaming() && !s.ended && s.run.admit(s, 0) {
		s.run.schedule(s, (*handlerTask)(s), s.method.class, 0)
	}
}

// route finds a gRPC call's method and deadline.
func (s *Stream) route(r request) error {
	if s.method = s.conn.server.methods[r.path]; s.method == nil {
		return status.Errorf(codes.Unimplemented, "unknown method %.200q", r.path)
	}
	s.method.stats.onStart()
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

// refusal returns the error for a call that is turned away for overload. That of a unary call says that it had no effect.
func (s *Stream) refusal() error {
	if s.method == nil || s.streaming() {
		return errOverloaded
	}
	return s.method.refusal
}

// recharge brings the stream's share of the budget up to date.
func (s *Stream) recharge() {
	charge := 0
	if !s.gone {
		charge = cap(s.in.bytes) + s.out.unsentSize + s.headerSize
		if !s.run.admitted {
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
	if len(s.out.unsent) == 0 {
		s.writeEnd()
	}
}

// stop tells the handler that the call is over.
func (s *Stream) stop() {
	s.ended, s.in.bytes = true, nil
	s.recharge()
	if s.method != nil {
		s.noteEnd()
	}
	if s.cancel != nil {
		s.cancel()
	}
	s.run.notify(s)
}

func (s *Stream) writeEnd() {
	c := s.conn
	switch {
	case s.out.partsDue > 0:
		// Clients take a status inside a message for a broken reply. They report this as Unavailable, and may ask again.
		s.reset(http2.ErrCodeRefusedStream)
		return
	case s.plain != nil:
		s.plain.writeEnd()
	case !s.run.admitted && s.outcome == c.server.refusal.status && !s.headersSent:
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
	if !s.in.ended {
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
	if !s.gone {
		c.streams.remove(s)
	}
	if s.out.inQueue && c.phase < closing {
		c.waiting = slices.DeleteFunc(c.waiting, func(other *Stream) bool { return other == s })
	}
	s.gone, s.out.inQueue, s.out.unsent = true, false, nil
	s.out.unsentClaim.Release()
	s.recharge()
	if !s.ended {
		s.outcome = cancelled
		s.stop()
	}
}
