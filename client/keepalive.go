package client

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// keepAlives is the protocol of a stream of keep-alives.
// Every answer is a replica's, to a request that the caller made.
type keepAlives struct {
	// pending are the leases that await an answer, in the order of asking.
	pending []int64
}

func (*keepAlives) newReply() proto.Message { return new(pb.LeaseKeepAliveResponse) }
func (*keepAlives) tick() proto.Message     { return nil }
func (*keepAlives) resuming() bool          { return false }
func (k *keepAlives) unanswered() int       { return len(k.pending) }
func (k *keepAlives) idle() bool            { return len(k.pending) == 0 }

func (k *keepAlives) ask(request proto.Message) (proto.Message, error) {
	renewal, ok := request.(*pb.LeaseKeepAliveRequest)
	if !ok {
		return nil, errWrongMessage
	}
	k.pending = append(k.pending, renewal.ID)
	return &pb.LeaseKeepAliveRequest{ID: renewal.ID}, nil
}

func (k *keepAlives) resume(*link) (requests []proto.Message) {
	for _, id := range k.pending {
		requests = append(requests, &pb.LeaseKeepAliveRequest{ID: id})
	}
	return requests
}

func (k *keepAlives) answer(reply proto.Message) (deliver, send []proto.Message, _ error) {
	// It is the first, unless the caller is etcd's Go client, which replicas answer in any order.
	if i := slices.Index(k.pending, reply.(*pb.LeaseKeepAliveResponse).ID); i >= 0 {
		copy(k.pending[1:], k.pending[:i])
		k.pending = k.pending[1:]
	}
	return []proto.Message{reply}, nil, nil
}
