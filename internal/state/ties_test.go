package state

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// etcd sorts all keys and then cuts, so its answer with a limit begins the one without.
func TestALimitChangesNoOrderAmongTheTiesOfALongSortedRange(t *testing.T) {
	const count, limit = 2 * sortSlack, 10
	n := newNode(t)
	n.fill(count, func(i int) *pb.PutRequest { return put(numbered(i), fmt.Sprint(i%7)) })
	request := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_DESCEND}
	all := n.get(request).Kvs
	request.Limit = limit
	var fault error
	for i, kv := range n.get(request).Kvs {
		same(t, "the value by which it is sorted", string(kv.Value), string(all[i].Value))
		if !bytes.Equal(kv.Key, all[i].Key) {
			fault = fmt.Errorf("key %d is %s with a limit, and %s without", i, kv.Key, all[i].Key)
		}
	}
	knownbug.Fails(t, fault)
}
