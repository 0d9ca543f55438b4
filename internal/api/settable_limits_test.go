package api_test

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state"
)

func TestOneReplicasLimitsBindOnlyItsClients(t *testing.T) {
	highest := []string{fmt.Sprint("--max-txn-ops=", state.HighestLimits.TxnOps), fmt.Sprint("--max-request-bytes=", state.HighestLimits.RequestBytes)}
	h := start(t, cluster.Options{Size: 3, NodeFlags: func(index int) []string { return [][]string{highest, nil, {"--max-txn-ops=2"}, highest}[index] }})
	reader := must(h.AddReadReplica(h.Node(1)))
	h.expect("start a read replica", reader.WaitHealthy(h.ctx), nil)
	client := func(n *cluster.Node) *clientv3.Client {
		return h.clientWith(clientv3.Config{MaxCallSendMsgSize: 2 * state.HighestLimits.RequestBytes}, n)
	}
	var puts, gets []clientv3.Op
	for i := range state.HighestLimits.TxnOps {
		puts, gets = append(puts, clientv3.OpPut(fmt.Sprint("k", i), "v")), append(gets, clientv3.OpGet(fmt.Sprint("k", i)))
	}
	large := strings.Repeat("v", state.HighestLimits.RequestBytes-100)
	watch := h.watch(client(h.Node(2)), "large")

	h.expect("the default", second(client(h.Node(1)).Txn(h.ctx).Then(puts[:129]...).Commit()), rpctypes.ErrTooManyOps)
	h.expect("the default size", second(client(h.Node(1)).Put(h.ctx, "large", large[:1800<<10])), rpctypes.ErrRequestTooLarge)
	h.expect("a lower limit", second(client(h.Node(2)).Txn(h.ctx).Then(gets[:3]...).Commit()), rpctypes.ErrTooManyOps)
	h.expect("and a simple write", second(client(h.Node(2)).Txn(h.ctx).Then(puts[:3]...).Commit()), rpctypes.ErrTooManyOps)
	var revision int64
	for _, n := range []*cluster.Node{h.Node(0), reader} {
		must(client(n).Txn(h.ctx).Then(puts...).Commit())
		must(client(n).Txn(h.ctx).Then(gets...).Commit())
		revision = must(client(n).Put(h.ctx, "large", large)).Header.Revision
		h.expectValues(watch, large)
	}
	h.Node(1).Kill()
	h.expect("restart", h.Node(1).Start(), nil)
	h.expect("recover", h.WaitHealthy(h.ctx), nil)
	hashes := map[uint32]bool{}
	for _, n := range h.Nodes() {
		if got := must(client(n).Get(h.ctx, "large")); string(got.Kvs[0].Value) != large {
			t.Errorf("%s has another value", n.Name)
		}
		h.expect("hash", cluster.Poll(h.ctx, func() error {
			reply, err := client(n).HashKV(h.ctx, n.ClientURL, revision)
			if err == nil {
				hashes[reply.Hash] = true
			}
			return err
		}), nil)
	}
	if len(hashes) != 1 || revision != 5 {
		t.Errorf("%d states at revision %d, want one at 5", len(hashes), revision)
	}
}
