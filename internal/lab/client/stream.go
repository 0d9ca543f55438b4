package client

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// messageHeaderBytes is gRPC's prefix: a compression flag and a length.
const messageHeaderBytes = 5

// leanStream is one call or two-way stream on a lean connection.
type leanStream struct {
	conn    *leanConn
	id      uint32
	reply   proto.Message              // filled in by a call; only a pattern for a stream
	receive func(proto.Message, error) // nil for a call
	done    func(error)

	deadline time.Time
	inCalls  *list.Element
	replied  bool
	ended    bool

	window  int
	backlog []byte // waiting for the server's window
	partial []byte // the start of a message whose end has not arrived
	unacked int
}

func (s *leanStream) unary() bool { return s.receive == nil }

// Send implements Stream.
func (s *leanStream) Send(message proto.Message) {
	if s.ended {
		return
	}
	loop := s.conn.loop
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append(loop.scratch[:0], 0, 0, 0, 0, 0), message)
	if err != nil {
		panic(err) // the lab builds its own requests
	}
	loop.scratch = encoded
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-messageHeaderBytes))
	if len(s.backlog) == 0 {
		encoded = s.write(encoded)
	}
	s.backlog = append(s.backlog, encoded...)
}

// write sends what the windows allow, and returns the rest.
func (s *leanStream) write(data []byte) []byte {
	for len(data) > 0 {
		size := min(len(data), maxFrameBytes, s.window, s.conn.window)
		if size <= 0 {
			break
		}
		var flags http2.Flags
		if s.unary() && size == len(data) {
			flags = http2.FlagDataEndStream
		}
		s.conn.writeFrame(http2.FrameData, flags, s.id, data[:size])
		s.window -= size
		s.conn.window -= size
		data = data[size:]
	}
	return data
}

func (s *leanStream) handleData(data []byte) {
	if s.unacked += len(data); s.unacked >= s.conn.inflow.ackThreshold() {
		s.conn.writeNumber(http2.FrameWindowUpdate, s.id, s.unacked)
		s.unacked = 0
	}
	for len(data) > 0 && !s.ended {
		if size := messageBytes(data); len(s.partial) == 0 && size <= len(data) {
			if s.deliver(data[messageHeaderBytes:size]); s.unary() {
				s.conn.loop.lent = append(s.conn.loop.lent, lentReply{s, data[messageHeaderBytes:size]})
			}
			data = data[size:]
			continue
		}
		missing := messageBytes(s.partial) - len(s.partial)
		taken := min(missing, len(data))
		s.partial, data = append(slices.Grow(s.partial, missing), data[:taken]...), data[taken:]
		if len(s.partial) == messageBytes(s.partial) {
			s.deliver(s.partial[messageHeaderBytes:])
			s.partial = s.conn.recycle(s.partial)
		}
	}
}

// messageBytes is the size of the message that starts so, or of its prefix while that is not whole.
func messageBytes(start []byte) int {
	if len(start) < messageHeaderBytes {
		return messageHeaderBytes
	}
	return messageHeaderBytes + int(binary.BigEndian.Uint32(start[1:]))
}

func (s *leanStream) deliver(encoded []byte) {
	var message proto.Message
	var err error
	if s.unary() {
		err = decodeReply(encoded, s.reply)
	} else {
		message, err = s.conn.loop.decoder.message(encoded, s.reply)
	}
	if err != nil {
		s.cancel(status.Errorf(codes.Internal, "a malformed reply: %v", err))
		return
	}
	if s.replied = true; !s.unary() {
		s.receive(message, nil)
	}
}

// A lentReply points into the loop's read buffer. Its call nearly always ends within the same input.
type lentReply struct {
	call    *leanStream
	encoded []byte
}

// reclaimBuffer gives copies to the calls that have yet to end.
func (l *Loop) reclaimBuffer() {
	for _, r := range l.lent {
		if !r.call.ended {
			_ = decodeReply(bytes.Clone(r.encoded), r.call.reply) // it has been decoded before
		}
	}
	l.lent = l.lent[:0]
}

func (s *leanStream) expire() {
	s.cancel(status.Error(codes.DeadlineExceeded, "no reply before the deadline"))
}

func (s *leanStream) cancel(err error) {
	s.conn.writeNumber(http2.FrameRSTStream, s.id, int(http2.ErrCodeCancel))
	s.end(err)
}

func (s *leanStream) end(err error) {
	if s.ended {
		return
	}
	s.ended = true
	s.conn.streams.remove(s)
	if s.inCalls != nil {
		s.conn.loop.calls.Remove(s.inCalls)
	}
	switch {
	case err != nil:
	case !s.unary():
		err = io.EOF
	case !s.replied:
		err = status.Error(codes.Internal, "the call succeeded without a reply")
	}
	s.done(err)
}
