package api

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
)

type clusterService struct {
	pb.UnimplementedClusterServer
	*server
}

func (s clusterService) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	list, err := query[*pb.MemberListResponse](ctx, s.server, request, consistencyOf(!request.Linearizable))
	if err == nil && s.discovers() {
		list.Members, err = s.endpoints(ctx)
	} else if err == nil {
		err = s.replica.Members().Settle(ctx)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

func (s clusterService) MemberAdd(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	added := state.Member{
		ID:       datadir.NewID(),
		PeerURLs: slices.Sorted(slices.Values(request.PeerURLs)),
		Learner:  true, WantsVote: !request.IsLearner,
	}
	members, err := s.change(ctx, state.MemberChange{Kind: state.MemberAdd, ID: added.ID, Member: added})
	if err != nil {
		return nil, err
	}
	member := &pb.Member{ID: added.ID, PeerURLs: added.PeerURLs, IsLearner: request.IsLearner}
	return &pb.MemberAddResponse{Header: s.header(0), Member: member, Members: members}, nil
}

func (s clusterService) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	members, err := s.change(ctx, state.MemberChange{Kind: state.MemberRemove, ID: request.ID})
	if err != nil {
		return nil, err
	}
	return &pb.MemberRemoveResponse{Header: s.header(0), Members: members}, nil
}

func (s clusterService) MemberUpdate(ctx context.Context, request *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	updated := state.Member{PeerURLs: request.PeerURLs}
	members, err := s.change(ctx, state.MemberChange{Kind: state.MemberUpdate, ID: request.ID, Member: updated})
	if err != nil {
		return nil, err
	}
	return &pb.MemberUpdateResponse{Header: s.header(0), Members: members}, nil
}

func (s clusterService) MemberPromote(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	members, err := s.change(ctx, state.MemberChange{Kind: state.MemberPromote, ID: request.ID})
	if err != nil {
		return nil, err
	}
	return &pb.MemberPromoteResponse{Header: s.header(0), Members: members}, nil
}

func (s clusterService) change(ctx context.Context, change state.MemberChange) ([]*pb.Member, error) {
	members, err := s.replica.Members().Change(ctx, s.credential(ctx), change)
	s.observer.changedMember(rpc.StreamOf(ctx), change, err)
	return wireMembers(members), err
}

func checkPeerURLs[R interface{ GetPeerURLs() []string }](request R) error {
	urls := request.GetPeerURLs()
	if len(urls) == 0 {
		return rpctypes.ErrGRPCMemberBadURLs
	}
	for _, text := range urls {
		if u, err := peer.ParseURL(text); err != nil || u.Path != "" {
			return rpctypes.ErrGRPCMemberBadURLs
		}
	}
	return nil
}

func wireMembers(members []state.Member) []*pb.Member {
	wire := make([]*pb.Member, len(members))
	for i, m := range members {
		wire[i] = m.Proto()
	}
	return wire
}
