package api

import (
	"context"
	"net"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/rpc"
)

var errKeepEndpoints = status.Error(codes.FailedPrecondition,
	"swapline: only one read replica is fit while another restarts; keep your endpoints, or ask on a new connection")

// discovers reports whether MemberList names read replicas here, since clients take their endpoints from it.
// Voters of the third release could not say which there are. A replica with no file knows no version,
// and a client that it sent to the voters would stay there.
func (s *server) discovers() bool {
	return s.replica.Census().Own().ReadReplica && s.replica.Version() != compat.Third
}

// endpoints returns the read replicas for a client of this one, as members that etcd's clients accept.
func (s *server) endpoints(ctx context.Context) (members []*pb.Member, _ error) {
	var host string
	if client, ok := peer.FromContext(ctx); ok && client.Addr != nil {
		host, _, _ = net.SplitHostPort(client.Addr.String()) // a Unix socket has none
	}
	cards, err := s.replica.Census().Endpoints(ctx, host)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if call := rpc.StreamOf(ctx); clients.SyncsEndpoints(call) && s.replica.Census().Strands(cards) && !call.JustConnected() {
		return nil, errKeepEndpoints
	}
	for _, c := range cards {
		members = append(members, &pb.Member{ID: c.ID, Name: c.Name, PeerURLs: c.PeerURLs, ClientURLs: c.ClientURLs})
	}
	return members, nil
}
