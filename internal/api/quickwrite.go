package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// quickWrite returns a handler that has simple writes join their batch without a goroutine, and without being
// decoded. encode returns nil for any other, an invalid one too, and that goes to the method's usual handler.
func (s *server) quickWrite(encode func(state.Credential, []byte) state.Command) rpc.InlineHandler {
	return func(call *rpc.Stream, encoded []byte) bool {
		if !s.namesQuickly(call) || atCutOffFallback(s.replica.Verdict(), call) {
			return false
		}
		if s.tokens.Unsure(tokenOf(call)) || s.replica.Migration().Active() || !s.limits.AdmitSimple(len(encoded)) {
			return false
		}
		c := s.credentialOf(call)
		c.Token, _ = auth.Hide(c.Token) // which spares the leader a copy
		command := withID(encode, c, encoded)
		if command == nil || clients.Of(call).ResendsWrites {
			return false
		}
		user, decided, refusal := s.guard.Start(c, command)
		if !decided {
			return false
		}
		w := &writeCall{server: s, call: call, user: user}
		if refusal != nil {
			w.Answer(nil, refusal)
			w.Deliver()
		} else {
			s.replica.Writes().Start(paceOf(call), call.Account(), user, command, w)
		}
		return true
	}
}

// writeCall is a call as a [write.Caller].
type writeCall struct {
	server *server
	call   *rpc.Stream
	user   string
}

func (w *writeCall) Gone() bool { return w.call.Abandoned() }

func (w *writeCall) Context() context.Context {
	return memory.WithClaim(w.call.Context(), w.call.Claim())
}

func (w *writeCall) Answer(reply proto.Message, err error) {
	w.call.Prefetch()
	w.server.guard.End(w.user, err)
	w.call.Hold(signed[response](w.server, reply, err))
}

func (w *writeCall) Deliver() { w.call.Deliver() }
