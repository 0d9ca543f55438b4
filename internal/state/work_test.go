package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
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
		"reads":            {hundredTimes(keys("k", "l")), true},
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

// A replica of the second release must agree on which commands are long.
func TestPagesAndCountsAreWorkFromVersion3(t *testing.T) {
	for _, version := range []compat.Version{2, 3} {
		n := newNode(t)
		b := n.Begin()
		n.check(SetClusterVersion(b, version))
		b.Publish()
		n.crowd(2000)
		filled := n.mark().Revision
		check := func(name string, req *pb.RangeRequest, long bool) {
			req.Key, req.RangeEnd = []byte("k"), []byte("l")
			for _, wantReply := range []bool{false, true} {
				same(t, fmt.Sprint(name, " at version ", version), n.isLong(hundredTimes(req), wantReply), long && version == 3)
			}
		}
		check("counts", &pb.RangeRequest{CountOnly: true}, false)
		check("pages", &pb.RangeRequest{Limit: 1}, false)
		check("past counts", &pb.RangeRequest{CountOnly: true, Revision: filled}, true)
		check("past pages", &pb.RangeRequest{Limit: 1, Revision: filled}, true)
		check("filtered pages", &pb.RangeRequest{Limit: 1, MinModRevision: filled + 1}, true)
		n.do(del("k", "l"))
		check("pages of deleted keys", &pb.RangeRequest{Limit: 1}, true)
		check("past lists of deleted keys", &pb.RangeRequest{Revision: filled}, true)
	}
}
