package api_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestOneLargeValueIsReadInAnySortOrder(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	client, value := h.client(h.Node(0)), strings.Repeat("v", 200<<10)
	must(client.Put(h.ctx, "k", value))
	for target := clientv3.SortByKey; target <= clientv3.SortByValue; target++ {
		for order := clientv3.SortNone; order <= clientv3.SortDescend; order++ {
			reply, err := client.Get(h.ctx, "k", clientv3.WithSort(target, order))
			if err != nil || reply.Count != 1 || len(reply.Kvs) != 1 || string(reply.Kvs[0].Value) != value {
				t.Errorf("target %d, order %d: not the value; error %v", target, order, err)
			}
		}
	}
}
