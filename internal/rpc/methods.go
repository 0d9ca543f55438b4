package rpc

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
)

// Methods returns the full names of those that are registered, in order.
func (s *Server) Methods() []string { return slices.Sorted(maps.Keys(s.methods)) }

// A Door decides whether a method's requests reach its handler. It is asked as part of decoding, and not as
// a gRPC interceptor: a handler can forget to call an interceptor, but it cannot get a request without decoding it.
type Door interface {
	// Admit sees each decoded request, and refuses it by returning an error. It runs on the handler's
	// goroutine, and may block. It does not see what an [InlineHandler] takes.
	Admit(call *Stream, request proto.Message) error
}

// SetDoor gives a registered method its door.
func (s *Server) SetDoor(fullMethod string, door Door) { s.methods[fullMethod].door = door }

// Door returns the door of the call's method, or nil if that has none.
func (s *Stream) Door() Door { return s.method.door }
