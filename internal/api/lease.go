package api

import (
	"cmp"
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/pump"
	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

const (
	// maxUnanswered keep-alives stop a stream from being read.
	maxUnanswered = 4096
	// renewalRounds failed read rounds outlast an election, which must not end every stream.
	renewalRounds = 5
)

type leaseService struct {
	pb.UnimplementedLeaseServer
	*server
}

func (s leaseService) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return write[*pb.LeaseGrantResponse](ctx, s.server, request)
}

func (s leaseService) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return write[*pb.LeaseRevokeResponse](ctx, s.server, request)
}

func (s leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	reply, err := s.replica.TimeToLive(ctx, s.credential(ctx), request)
	return signed[*pb.LeaseTimeToLiveResponse](s.server, reply, err)
}

func (s leaseService) LeaseLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return query[*pb.LeaseLeasesResponse](ctx, s.server, request, read.Linearizable)
}

// LeaseKeepAlive answers in order. Requests that arrive while some are being
// renewed go together, so one stream can carry thousands of leases.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	call := rpc.StreamOf(stream.Context())
	credential := s.credentialOf(call)
	var requested pump.Queue[int64]
	requested.Init(func(ids []int64) {
		if err := s.renew(stream, credential, ids); err != nil {
			call.End(replica.AsStatus(err))
		}
	})
	return s.streams.park(call, func() error {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			requested.Wait()
			call.End(nil)
			return nil
		}
		if err == nil {
			requested.WaitBelow(maxUnanswered)
			requested.Push(request.ID)
		}
		return err
	}, requested.Wait)
}

// renew answers for the leases up to the first that the client may not renew.
func (s leaseService) renew(stream pb.Lease_LeaseKeepAliveServer, credential state.Credential, ids []int64) error {
	ctx := stream.Context()
	if err := ctx.Err(); err != nil {
		return err
	}
	pace := paceOf(rpc.StreamOf(ctx))
	if s.authIsOff() {
		// The log has the last word, since this replica may be behind.
		if err := s.renewUnder(stream, pace, state.AuthOff, ids); !errors.Is(err, state.ErrAuthIsOn) {
			return err
		}
	}
	ids, refusal := s.renewable(ctx, pace, credential, ids)
	if len(ids) == 0 {
		return refusal
	}
	return cmp.Or(s.renewUnder(stream, pace, state.Authorised, ids), refusal)
}

func (s leaseService) renewUnder(stream pb.Lease_LeaseKeepAliveServer, pace batch.Pace, warrant state.Warrant, ids []int64) error {
	ttls, revision, err := s.replica.Renewer().Await(pace, warrant, ids)
	for i := 0; err == nil && i < len(ids); i++ {
		err = stream.Send(&pb.LeaseKeepAliveResponse{Header: s.header(revision), ID: ids[i], TTL: ttls[i]})
	}
	return err
}

// renewable returns the leases before the first that the client may not renew,
// and why not. Renewals enter the log without their credentials, so this is the
// only check. It is a linearizable read: this replica's file may lack a revocation.
func (s leaseService) renewable(ctx context.Context, pace batch.Pace, credential state.Credential, ids []int64) ([]int64, error) {
	round := s.reads.AwaitRound(pace)
	for tries := 1; round.Err != nil && tries < renewalRounds; tries++ {
		round = s.reads.AwaitRound(pace)
	}
	for i, id := range ids {
		_, err := s.reads.ReadAfter(ctx, round, credential, &pb.LeaseKeepAliveRequest{ID: id})
		if refused(err) {
			err = lease.ErrCannotRenew
		}
		if err != nil {
			return ids[:i], err
		}
	}
	return ids, nil
}

// authIsOff says what this replica's file says. It is false for a blank file.
func (s *server) authIsOff() bool {
	view := s.replica.PinLocal()
	defer view.Release()
	enabled, err := state.AuthEnabled(view)
	return view.Mark().Index > 0 && err == nil && !enabled
}
