package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
)

// takeWritesInline has small writes join their batch without a goroutine. Whatever is
// not taken, a malformed or invalid request too, goes to the method's usual handler.
func (s *server) takeWritesInline(registrar *rpc.Server) {
	registrar.Inline(pb.KV_Put_FullMethodName, func(call *rpc.Stream, encoded []byte) bool {
		request, err := state.BorrowPut(encoded)
		return err == nil && s.quickWrite(call, request, len(encoded))
	})
	registrar.Inline(pb.KV_Txn_FullMethodName, func(call *rpc.Stream, encoded []byte) bool {
		request := new(pb.TxnRequest)
		return proto.Unmarshal(encoded, request) == nil && !state.ReadOnly(request) && s.quickWrite(call, request, len(encoded))
	})
	registrar.Inline(pb.KV_DeleteRange_FullMethodName, func(call *rpc.Stream, encoded []byte) bool {
		request := new(pb.DeleteRangeRequest)
		return proto.Unmarshal(encoded, request) == nil && s.quickWrite(call, request, len(encoded))
	})
}

func (s *server) quickWrite(call *rpc.Stream, request proto.Message, size int) bool {
	return s.checkWrite(request, size) == nil &&
		s.replica.Writes().Start(paceOf(call), s.credentialOf(call), request, &writeCall{s, call})
}

// writeCall is a call as the caller of a write.
type writeCall struct {
	server *server
	call   *rpc.Stream
}

func (w *writeCall) Gone() bool { return w.call.Abandoned() }

func (w *writeCall) Answer(results []state.Result) {
	w.server.observer.deleted(w.call, results[0].Reply)
	w.call.Hold(signed[response](w.server, results[0].Reply, results[0].Err))
}

func (w *writeCall) Deliver() { w.call.Deliver() }
