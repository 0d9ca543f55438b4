package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func (n *node) looksLong(command Command) bool {
	view := n.Pin()
	defer view.Release()
	return command.Wide() && command.Work(view, LongWork) > LongWork
}

// hundredTimes writes a key, and then makes a request a hundred times.
func hundredTimes(req proto.Message) *pb.TxnRequest {
	t := txn(put("a", ""))
	for range 100 {
		t.Success = append(t.Success, op(req))
	}
	return t
}

func TestLeaderForeseesLongCommands(t *testing.T) {
	n := newNode(t)
	n.crowd(2000)
	comparisons := txn(put("a", ""))
	for range 100 {
		comparisons.Compare = append(comparisons.Compare, &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Result: pb.Compare_GREATER})
	}
	for name, c := range map[string]struct {
		req  proto.Message
		long bool
	}{
		"a put":            {put("k", ""), false},
		"a small deletion": {del("k0001", "k0002"), false},
		"a deletion":       {del("k", "l"), true},
		"a nested one":     {txn(&pb.TxnRequest{Failure: []*pb.RequestOp{op(del("k", "l"))}}), true},
		"a revocation":     {&pb.LeaseRevokeRequest{ID: 1}, true},
		"comparisons":      {comparisons, true},
		"reads":            {hundredTimes(keys("k", "l")), false}, // they are answered off the applier
		"short pages":      {hundredTimes(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 1}), false},
	} {
		same(t, name, n.looksLong(n.command(Server, c.req)), c.long)
	}
	same(t, "an expiry", n.looksLong(Expire([]LeaseStamp{{ID: 1}})), true)
	same(t, "the expiry of a lease with no keys", n.looksLong(Expire([]LeaseStamp{{ID: 2}})), false)
	for _, c := range comparisons.Compare {
		c.Result = pb.Compare_EQUAL
	}
	same(t, "comparisons that fail at once, unless a write comes first", n.looksLong(n.command(Server, comparisons)), true)
	n.do(del("k", "l"))
	same(t, "comparisons of deleted keys", n.looksLong(n.command(Server, comparisons)), true)
}
