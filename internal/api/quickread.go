package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
)

// quickRead takes the commonest call, a linearizable Range of one key's
// current value. That call is all waiting and hardly any work, so it gets no
// goroutine: its read round answers it.
func (s *server) quickRead(call *rpc.Stream, encoded []byte) bool {
	request := &pb.RangeRequest{}
	if proto.Unmarshal(encoded, request) != nil || state.Validate(request) != nil ||
		request.Serializable || len(request.RangeEnd) > 0 || request.Revision > 0 {
		return false
	}
	s.replica.AfterRound(paceOf(call), func(round replica.Round) {
		if round.Here && !round.Cold {
			s.finishRead(context.Background(), call, round, request)
		} else {
			go s.finishRead(call.Context(), call, round, request) // may wait for a peer
		}
	})
	return true
}

func (s *server) finishRead(ctx context.Context, call *rpc.Stream, round replica.Round, request *pb.RangeRequest) {
	reply, err := s.replica.ReadAfter(ctx, round, s.credentialOf(call), request)
	call.Reply(signed[*pb.RangeResponse](s, reply, err))
}
