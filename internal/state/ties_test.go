package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd sorts all keys and then cuts, so its answer with a limit begins the one without.
func TestALimitChangesNoOrderAmongTheTiesOfALongSortedRange(t *testing.T) {
	const count, limit = 2 * sortSlack, 10
	n := newNode(t)
	n.fill(count, func(i int) *pb.PutRequest { return put(numbered(i), fmt.Sprint(i%7)) })
	request := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_DESCEND}
	all := n.get(request).Kvs
	request.Limit = limit
	for i, kv := range n.get(request).Kvs {
		same(t, "the key with a limit", string(kv.Key), string(all[i].Key))
	}
}
