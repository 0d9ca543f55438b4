package follow_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestAReadReplicaLeavesAnUpstreamThatCannotSendFastEnough(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 3, Proxy: true, WholeFiles: true}, 1)
	leader, err := tr.Leader(tr.ctx)
	tr.must(err)
	followers := tr.Others(leader, replicas[0])
	feeds := func(n *cluster.Node) bool { return tr.metric(n, "swapline_downstream_replicas") > 0 }
	tr.must(cluster.Poll(tr.ctx, func() error {
		if feeds(leader) || !slices.ContainsFunc(followers, feeds) {
			return errors.New("no follower feeds the read replica")
		}
		return nil
	}))
	slow := followers[slices.IndexFunc(followers, feeds)]

	// The link is never silent, and holds far fewer entries than would count as behind.
	tr.SetLink(slow, replicas[0], cluster.Link{BytesPerSecond: 256 << 10})
	noise := make([]byte, 32<<10)
	tr.must(cluster.Poll(tr.ctx, func() error {
		_, _ = rand.Read(noise)
		if _, err := pb.NewKVClient(leader.Conn()).Put(tr.ctx, &pb.PutRequest{Key: []byte("noise"), Value: noise}); err != nil || !feeds(slow) {
			return err
		}
		return errors.New("the read replica is still on the slow link")
	}))
	tr.write(leader)
	tr.expectLatest(replicas...)
}

func TestAReadReplicaWithOneCoreFeedsThree(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 1, Env: []string{"GOMAXPROCS=1"}}, 17)
	depths := 0
	for _, n := range replicas {
		if fed := tr.metric(n, "swapline_downstream_replicas"); fed > 3 {
			t.Errorf("%s feeds %v", n.Name, fed)
		}
		depths = max(depths, int(tr.metric(n, "swapline_tree_depth")))
	}
	if depths < 3 {
		t.Errorf("17 replicas are within %d hops, where 16 have room", depths)
	}
	tr.expectLatest(replicas...)
}
