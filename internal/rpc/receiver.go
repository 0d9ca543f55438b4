package rpc

import (
	"bytes"
	"io"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
)

// A receiver is the half of a stream that keeps requests until the handler takes them. It is guarded by conn.mu.
type receiver struct {
	bytes  []byte // received, and not yet taken by the handler
	owed   int    // received, and not yet returned to the client's window
	ended  bool   // the client will send no more
	sawEOF bool   // the handler knows that
}

// onInput takes request bytes, which are only lent.
func (in *receiver) onInput(s *Stream, data []byte, last bool) {
	in.ended = last
	if s.ended {
		return
	}
	if last && len(in.bytes) == 0 && s.method != nil && !s.streaming() {
		s.run.startUnary(s, data) // the usual case: no need to copy
		return
	}
	in.keepInput(s, data)
	s.recharge()
	if err := in.checkInput(s); err != nil {
		s.end(err)
		return
	}
	in.refillWindow(s)
	switch {
	case s.streaming():
		s.run.notify(s)
	case last && s.plain != nil:
		s.plain.start()
	case last:
		s.run.startUnary(s, in.bytes)
	}
}

func (in *receiver) onTrailers(s *Stream, fields []hpack.HeaderField, endStream bool) {
	switch {
	case in.ended:
		s.reset(http2.ErrCodeStreamClosed)
	case !endStream || slices.ContainsFunc(fields, hpack.HeaderField.IsPseudo):
		s.reset(http2.ErrCodeProtocol)
	default:
		in.onInput(s, nil, true)
	}
}

// keepInput appends data. It makes room for the rest of a large message, but
// trusts the stated size only a few times as far as what has arrived.
func (in *receiver) keepInput(s *Stream, data []byte) {
	if need := len(in.bytes) + len(data); need > cap(in.bytes) && s.plain == nil {
		start := in.bytes
		if len(start) == 0 {
			start = data
		}
		in.bytes = slices.Grow(in.bytes, max(need, min(messageSize(start), 4*need))-len(in.bytes))
	}
	in.bytes = append(in.bytes, data...)
}

func (in *receiver) checkInput(s *Stream) error {
	size := len(in.bytes)
	if s.plain == nil {
		size = messageSize(in.bytes) - prefixSize
	}
	switch limit := s.conn.server.opts.MaxRequest; {
	case size > limit:
		return errTooLarge(size, limit)
	case s.plain == nil && !s.streaming() && len(in.bytes) > prefixSize+size:
		return errNotOneMessage
	case len(in.bytes) > memory.Allowance && !s.conn.affords(0):
		s.conn.server.metrics.shed.Inc()
		return s.refusal()
	}
	return nil
}

// refillWindow lets the client send more, unless the handler has a message to
// get on with.
func (in *receiver) refillWindow(s *Stream) {
	if in.owed >= streamWindow/4 && !in.ended && (s.plain != nil || !hasMessage(in.bytes)) {
		s.conn.writeWindowUpdate(s.id, in.owed)
		in.owed = 0
	}
}

// takeMessage removes the whole message that the input starts with.
func (in *receiver) takeMessage(s *Stream) []byte {
	size := messageSize(in.bytes)
	message, rest := in.bytes[:size], in.bytes[size:]
	switch {
	case len(rest) == 0:
		rest = nil
	case !hasMessage(rest):
		rest = bytes.Clone(rest) // or a few bytes could pin a large array
	}
	in.bytes = rest
	s.recharge()
	in.refillWindow(s)
	return message
}

func (in *receiver) receivable(s *Stream) bool { return s.ended || in.ended || hasMessage(in.bytes) }

func (in *receiver) awaitMessage(s *Stream) ([]byte, error) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	for !in.receivable(s) {
		s.changed.Wait()
	}
	if !s.ended && len(in.bytes) > 0 && !hasMessage(in.bytes) {
		s.end(status.Error(codes.Internal, "rpc: the request ended inside a message"))
	}
	if s.ended {
		return nil, s.endError()
	}
	if len(in.bytes) == 0 {
		in.sawEOF = true
		return nil, io.EOF
	}
	message := in.takeMessage(s)
	s.noteRequest(message)
	if err := in.checkInput(s); err != nil {
		s.end(err)
		return nil, err
	}
	return message, nil
}
