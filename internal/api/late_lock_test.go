package api_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestACallThatEndedAtACutOffReplicaTakesNoLockAfterwards(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	client, cutOff := h.client(must(h.Leader(h.ctx))), h.follower()
	there, lease := h.client(cutOff), int64(must(client.Grant(h.ctx, 600)).ID)
	must(there.Get(h.ctx, "k"))
	h.Partition(cluster.Reset, cutOff)
	brief, cancel := context.WithTimeout(h.ctx, 300*time.Millisecond)
	defer cancel()
	campaigned := make(chan error)
	go func() {
		campaigned <- second(v3electionpb.NewElectionClient(there.ActiveConnection()).Campaign(brief, &v3electionpb.CampaignRequest{Name: []byte("l/e"), Lease: lease}))
	}()
	_, err := v3lockpb.NewLockClient(there.ActiveConnection()).Lock(brief, &v3lockpb.LockRequest{Name: []byte("l/l"), Lease: lease})
	if <-campaigned == nil || err == nil {
		t.Fatal("a replica that is cut off granted a call")
	}
	time.Sleep(300 * time.Millisecond) // for the replica to see that they have left
	h.Heal()
	h.expect("write", cluster.Poll(h.ctx, func() error { return second(there.Put(h.ctx, "k", "v")) }), nil)
	time.Sleep(time.Second) // for a wrong put to happen
	if left := must(client.Get(h.ctx, "l/", clientv3.WithPrefix())); left.Count > 0 {
		t.Errorf("these hold for nobody: %v", left.Kvs)
	}
}

func TestAWaiterWhosePasswordHasChangedLosesItsKeyWhenItLeaves(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	root := h.login("root", n)
	locks, lease := v3lockpb.NewLockClient(root.ActiveConnection()), int64(must(root.Grant(h.ctx, 600)).ID)
	must(locks.Lock(h.ctx, &v3lockpb.LockRequest{Name: []byte("l")}))
	waiting, leave := context.WithCancel(h.ctx)
	go func() { _, _ = locks.Lock(waiting, &v3lockpb.LockRequest{Name: []byte("l"), Lease: lease}) }()
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	must(root.UserChangePassword(h.ctx, "root", password))
	leave()
	h.expectOnlyTheHolder(h.login("root", n))
}
