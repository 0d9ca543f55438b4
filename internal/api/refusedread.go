package api

// etcd lets a read wait for a leader, and a replica refuses it within 500 ms. That suits a
// client that sends the read again. This file has the refusals for those that would not.

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
)

// errSendAgain has the one code and message after which etcd's Go client sends a transaction again (isSafeRetryMutableRPC in its retry.go).
var errSendAgain = status.Error(codes.Unavailable, "there is no connection available")

// errLeaderLate has a code that npm's etcd3 does not count against its endpoint.
var errLeaderLate = status.Error(codes.FailedPrecondition, "swapline: the read timed out waiting for the leader: try again")

// repeatable has a client treat the refusal of a transaction that only reads as it would that of a Range.
// "No leader" stays, since callers ask for it to hear of an outage.
func repeatable(call *rpc.Stream, err error) error {
	if status.Code(err) == codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCNoLeader) && clients.Of(call).ResendsOnlyUnsentTxns {
		return errSendAgain
	}
	return err
}

// wouldShun reports whether a read has missed only the leader, and its client would hold that against this replica.
func (s *server) wouldShun(call *rpc.Stream, err error) bool {
	return err != nil && errors.Is(err, rpctypes.ErrGRPCTimeout) && clients.Of(call).ShunsFailingEndpoints &&
		s.replica.Verdict().ForCall(health.Unrepeated) != health.Redirect
}

// readAgain gives a read whose client would shun this replica a second round, if that fits into its time. If the
// read still fails, the client gets only as many of the refusals that it repeats as it takes without shunning. But it
// does not repeat the others, so those are only for a replica which knows that the rest missed the leader too while the read waited.
func (s *server) readAgain(ctx context.Context, request proto.Message, try func(context.Context) error) error {
	call, err := rpc.StreamOf(ctx), rpctypes.ErrGRPCTimeout
	if age := call.Age(); age < secondRoundBy {
		if read.IsOneKey(request) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, secondRoundEnd-age)
			defer cancel()
		}
		if outcome := try(ctx); outcome == nil || ctx.Err() == nil {
			err = outcome
		}
	}
	if s.wouldShun(call, err) && !s.breakers.Bears(call.Client()) && (s.replica.ElectingWithin(call.Age()) || s.replica.Verdict().SlowElsewhere) {
		return errLeaderLate
	}
	return err
}
