package api_test

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state"
)

// A transaction of a few KB is taken without a goroutine, and must get the same kind of command.
func TestARaisedLimitOnOperationsCoversASmallTransaction(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, NodeFlags: func(int) []string { return []string{"--max-txn-ops=1000"} }})
	var puts []clientv3.Op
	for i := range state.DefaultTxnOps + 1 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(i), ""))
	}
	h.expect("commit", second(h.clientWith(clientv3.Config{}, h.Node(0)).Txn(h.ctx).Then(puts...).Commit()), nil)
}
