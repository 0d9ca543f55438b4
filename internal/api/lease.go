package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
)

type leaseService struct {
	pb.UnimplementedLeaseServer
	*server
}

func (s leaseService) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return write[*pb.LeaseGrantResponse](ctx, s.server, request)
}

func (s leaseService) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	large := s.observer.isLarge(request.ID)
	reply, err := write[*pb.LeaseRevokeResponse](ctx, s.server, request)
	if large && err == nil {
		s.observer.revokedLarge(rpc.StreamOf(ctx), request.ID, reply.Header.Revision)
	}
	return reply, err
}

func (s leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	reply, err := s.replica.Leases().TTLs.TimeToLive(memory.WithClaim(ctx, rpc.StreamOf(ctx).Claim()), s.credential(ctx), request)
	return signed[*pb.LeaseTimeToLiveResponse](s.server, reply, err)
}

func (s leaseService) LeaseLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	if reply, taken, err := s.replica.Migration().Forward(ctx, s.credential(ctx), request); taken {
		return signed[*pb.LeaseLeasesResponse](s.server, reply, err)
	}
	return query[*pb.LeaseLeasesResponse](ctx, s.server, request, read.Linearizable)
}
