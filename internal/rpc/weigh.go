package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swapline/swapline/internal/cores"
)

const (
	// messageCost is about what a decoded message takes beyond its bytes, with the pointers to it.
	messageCost = 192
	// weighedDepth is how far into nested messages weighing goes. Below it, any two bytes may be a message.
	weighedDepth = 64
)

// Screen has check see each large request to a registered unary method before it is
// decoded, and refuse it by returning an error.
func (s *Server) Screen(fullMethod string, check func(request []byte) error) {
	s.unaryMethod(fullMethod).screen = check
}

// payForDecoding charges the connection with a large request's decoded form, until the call is over or drops it.
func (s *Stream) payForDecoding(request []byte, shape protoreflect.MessageDescriptor) error {
	if len(request) <= maxInlineRequest {
		return nil
	}
	if screen := s.method.screen; screen != nil {
		if err := screen(request); err != nil {
			return err
		}
	}
	size := DecodedSize(request, shape)
	if !s.conn.account.Try(int64(size)) {
		s.conn.server.metrics.shed.Inc()
		return s.refusal()
	}
	s.requestSize += size // which is the handler's goroutine's until release
	if !s.streaming() {
		s.claim.Encumber() // it may have been small while it was compressed
	}
	return nil
}

// DropRequest empties the request of a stream that lasts, and gives back its charge.
func (s *Stream) DropRequest(request proto.Message) {
	proto.Reset(request)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.dropRequest()
}

// dropRequest gives back the charge for a request that the handler has finished with. It needs conn.mu.
func (s *Stream) dropRequest() {
	if s.requestSize > 0 {
		s.conn.account.Add(-int64(s.requestSize))
		s.requestSize = 0
	}
}

// DecodedSize returns about what an encoded message takes once it is decoded. A flood that is refused
// costs nothing else, so this gives way to other work.
func DecodedSize(encoded []byte, shape protoreflect.MessageDescriptor) int {
	return len(encoded) + messageCost*countMessages(encoded, shape, weighedDepth, new(cores.Turn))
}

// countMessages returns how many messages are inside an encoded one, or more.
func countMessages(encoded []byte, shape protoreflect.MessageDescriptor, depth int, turn *cores.Turn) (n int) {
	if depth == 0 {
		return len(encoded) / 2
	}
	for fields := shape.Fields(); len(encoded) > 0; {
		turn.Step()
		number, form, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break // and so will the decoder
		}
		if field := fields.ByNumber(number); form == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tag := protowire.ConsumeTag(encoded)
			inner, _ := protowire.ConsumeBytes(encoded[tag:])
			n += 1 + countMessages(inner, field.Message(), depth-1, turn)
		}
		encoded = encoded[size:]
	}
	return n
}
