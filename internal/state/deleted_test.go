package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestWalksPassOverDeletedKeysUnlessTheyWereLiveAtTheRevision(t *testing.T) {
	const deleted = 2000
	n := newNode(t)
	n.crowd(deleted)
	n.do(put("kz", "last"))
	before := n.mark().Revision
	n.do(del("k", "kz"))
	n.check(n.Flush(t.Context()))

	view := n.Pin()
	defer view.Release()
	if work := n.command(Server, del("k", "l")).Work(view, LongWork); work > deleted/10 {
		t.Errorf("deleting one key is %d visits", work)
	}
	for revision, want := range map[int64]int{0: 1, before: deleted + 1} {
		req := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Revision: revision}
		reply, err := Query(t.Context(), view, Server, req)
		n.check(err)
		same(t, "keys", len(reply.(*pb.RangeResponse).Kvs), want)
	}
}
