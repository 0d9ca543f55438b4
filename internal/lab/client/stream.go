package client

import (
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
	if len(s.backlog) > 0 {
		encoded = append(s.backlog, encoded...)
	}
	s.write(encoded)
}

// write sends what the windows allow, and makes the rest the backlog.
func (s *leanStream) write(data []byte) {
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
	s.backlog = append([]byte(nil), data...)
}

func (s *leanStream) handleData(data []byte) {
	if s.unacked += len(data); s.unacked >= ackThreshold {
		s.conn.writeNumber(http2.FrameWindowUpdate, s.id, s.unacked)
		s.unacked = 0
	}
	owned := len(s.partial) > 0
	if owned {
		data = append(s.partial, data...)
	}
	for len(data) >= messageHeaderBytes && !s.ended {
		end := messageHeaderBytes + int(binary.BigEndian.Uint32(data[1:]))
		if len(data) < end {
			break
		}
		s.deliver(data[messageHeaderBytes:end])
		data = data[end:]
	}
	if !owned || len(data) == 0 {
		data = append([]byte(nil), data...)
	}
	s.partial = data
}

func (s *leanStream) deliver(encoded []byte) {
	message := s.reply
	if !s.unary() {
		message = s.reply.ProtoReflect().New().Interface()
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		s.cancel(status.Errorf(codes.Internal, "a malformed reply: %v", err))
		return
	}
	if s.replied = true; !s.unary() {
		s.receive(message, nil)
	}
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
	_, i := s.conn.find(s.id)
	s.conn.streams = slices.Delete(s.conn.streams, i, i+1)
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
