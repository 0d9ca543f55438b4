package client

import (
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// keepAlives is the protocol of a stream of keep-alives. etcd's client asks again twice a second until it is answered.
// So a lease has one request under way, whose reply answers all that the caller asked before that was sent.
type keepAlives struct {
	leases map[int64]*renewals
	// waiting counts the caller's requests that have no answer yet.
	waiting int
	// inOrder is set unless the caller matches answers by their IDs. order then has the leases of those requests.
	inOrder bool
	order   []int64
}

// renewals counts the caller's requests for one lease: delivered <= answered <= sent <= asked.
type renewals struct {
	asked, sent, answered, delivered int
	reply                            *pb.LeaseKeepAliveResponse
}

func (s stream) keepAlives() *movingStream {
	return s.move(&keepAlives{leases: map[int64]*renewals{}, inOrder: !isGoClient(s.ctx)}, 0)
}

func (*keepAlives) newReply() proto.Message   { return new(pb.LeaseKeepAliveResponse) }
func (*keepAlives) farewell() []proto.Message { return nil }
func (*keepAlives) tick() []proto.Message     { return nil }
func (*keepAlives) resuming() bool            { return false }
func (k *keepAlives) owed() bool              { return k.waiting > 0 }
func (k *keepAlives) full() bool              { return k.waiting >= mostUnanswered }
func (k *keepAlives) idle() bool              { return k.waiting == 0 }

// next returns the request that stands for all so far, or nil if they have their answer.
func (r *renewals) next(id int64) []proto.Message {
	r.sent = r.asked
	if r.answered == r.asked {
		return nil
	}
	return []proto.Message{&pb.LeaseKeepAliveRequest{ID: id}}
}

func (k *keepAlives) ask(message proto.Message) ([]proto.Message, error) {
	request, ok := message.(*pb.LeaseKeepAliveRequest)
	if !ok {
		return nil, errWrongMessage
	}
	r := k.leases[request.ID]
	if r == nil {
		r = new(renewals)
		k.leases[request.ID] = r
	}
	r.asked++
	k.waiting++
	if k.inOrder {
		k.order = append(k.order, request.ID)
	}
	if r.sent > r.answered {
		return nil, nil
	}
	return r.next(request.ID), nil
}

func (k *keepAlives) resume(*link) (requests []proto.Message) {
	for _, id := range slices.Sorted(maps.Keys(k.leases)) {
		requests = append(requests, k.leases[id].next(id)...)
	}
	return requests
}

func (k *keepAlives) answer(message proto.Message) (deliver, send []proto.Message, _ error) {
	reply := message.(*pb.LeaseKeepAliveResponse)
	r := k.leases[reply.ID]
	if r == nil {
		return nil, nil, nil
	}
	r.answered, r.reply = r.sent, reply
	send = r.next(reply.ID)
	for !k.inOrder && r.delivered < r.answered {
		deliver = append(deliver, k.take(reply.ID))
	}
	for len(k.order) > 0 && k.leases[k.order[0]].delivered < k.leases[k.order[0]].answered {
		deliver, k.order = append(deliver, k.take(k.order[0])), k.order[1:]
	}
	return deliver, send, nil
}

// take returns the answer to a lease's oldest request.
func (k *keepAlives) take(id int64) proto.Message {
	r := k.leases[id]
	r.delivered++
	k.waiting--
	if r.delivered < r.asked {
		return proto.Clone(r.reply)
	}
	delete(k.leases, id)
	return r.reply
}
