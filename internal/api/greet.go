package api

// This file is the server's side of package clientwire.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strconv"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

const greetMethod admin.Method[clientwire.Greeting, clientwire.Welcome] = clientwire.Greet

// A client is told of every fit voter, and of so many read replicas in its zone and outside it.
const nearReadReplicas, farReadReplicas = 8, 4

func (s adminService) greet(ctx context.Context, greeting clientwire.Greeting) (welcome clientwire.Welcome, err error) {
	if greeting.Discover {
		cards, _ := s.replica.Census().All(ctx) // with none, the client keeps those that it has
		cluster, _, _ := s.replica.Self().Identity()
		welcome.Replicas = drawReplicas(cards, greeting.Zone, cluster)
	}
	view := s.replica.PinLocal()
	defer view.Release()
	welcome.AuthOn, err = auth.Enabled(view)
	if err != nil || s.replica.Migration().Active() {
		return welcome, err
	}
	welcome.Anchor, err = state.AnchorOf(view)
	if welcome.Anchor.Index == 0 && (s.replica.Self().Blank() || s.replica.Version() >= state.IDsSince) {
		return welcome, read.ErrBehind // or else the client would write with no ID, although the cluster takes one
	}
	return welcome, err
}

// drawReplicas gives each client a choice of its own, which spreads a fleet over the read replicas.
func drawReplicas(cards []census.Card, zone string, cluster uint64) (drawn []clientwire.Replica) {
	near, far := nearReadReplicas, farReadReplicas
	for _, i := range rand.Perm(len(cards)) {
		card := &cards[i]
		where := cmp.Or(card.Zone, card.Region) // or a client with no zone would take a standby for its neighbour
		switch {
		case !card.Fit || card.Stopping || card.Reserved || len(card.Prefixes) > 0:
			continue
		case !card.ReadReplica:
		case where == zone && near > 0:
			near--
		case where != zone && far > 0:
			far--
		default:
			continue
		}
		drawn = append(drawn, clientwire.Replica{
			Cluster: cluster, URLs: card.ClientURLs, Zone: where, ReadReplica: card.ReadReplica,
		})
	}
	return drawn
}

// nameCluster adds the [clientwire.ClusterHeader] and the [clientwire.MarksHeader] to a call's reply.
func (s *server) nameCluster(ctx context.Context) error {
	cluster, _, _ := s.replica.Self().Identity()
	headers := metadata.MD{clientwire.ClusterHeader: {strconv.FormatUint(cluster, 10)}, clientwire.MarksHeader: {"1"}}
	return rpc.StreamOf(ctx).SetHeader(headers)
}

// nameRevision tells a streamed list's revision at its start, so that another replica can go on with it.
func (s *server) nameRevision(call *rpc.Stream, revision int64) error {
	cluster, _, _ := s.replica.Self().Identity()
	return call.SetHeader(metadata.Pairs(
		clientwire.ClusterHeader, strconv.FormatUint(cluster, 10),
		clientwire.RevisionHeader, strconv.FormatInt(revision, 10)))
}

// withID is for an inline handler. It makes a command of a simple write that may end in an ID, or returns nil.
func withID(encode func(state.Credential, []byte) state.Command, c state.Credential, encoded []byte) state.Command {
	request, id := clientwire.Detach(encoded)
	command := encode(c, request)
	if command == nil || id == nil {
		return command
	}
	return command.WithID(id)
}

// commitRequest is the usual [committer]. It takes the ID out of a decoded write that has one.
func (s *server) commitRequest(ctx context.Context, c state.Credential, request proto.Message) (proto.Message, error) {
	others, id := clientwire.Detach(request.ProtoReflect().GetUnknown())
	if id == nil {
		return s.replica.Requests().Commit(ctx, c, request)
	}
	if s.replica.Migration().Active() { // etcd would carry it out, and ignore the ID
		return nil, clientwire.ErrForgotten
	}
	request.ProtoReflect().SetUnknown(others)
	return s.replica.Requests().CommitWithID(ctx, c, request, id)
}
