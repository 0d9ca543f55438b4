package follow_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// tree is a cluster with read replicas, and the last value written to its one key.
type tree struct {
	testing.TB
	*cluster.Cluster
	ctx   context.Context
	value int
}

func grow(t testing.TB, options cluster.Options, readReplicas int) (*tree, []*cluster.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	options.SmallTree = true
	tr := &tree{TB: t, Cluster: clustertest.Start(t, options), ctx: ctx}
	tr.write(tr.Node(0))
	var added []*cluster.Node
	for range readReplicas {
		n, err := tr.AddReadReplica()
		tr.must(err)
		added = append(added, n)
	}
	tr.must(tr.WaitHealthy(ctx))
	return tr, added
}

func (tr *tree) must(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
}

func (tr *tree) write(via *cluster.Node) {
	tr.Helper()
	tr.value++
	tr.must(cluster.Poll(tr.ctx, func() error {
		_, err := pb.NewKVClient(via.Conn()).Put(tr.ctx, &pb.PutRequest{Key: []byte("key"), Value: fmt.Append(nil, tr.value)})
		return err
	}))
}

// expectLatest waits out refusals, but the first answer must be the latest value.
func (tr *tree) expectLatest(nodes ...*cluster.Node) {
	tr.Helper()
	for _, n := range nodes {
		tr.must(tr.readLatest(n))
	}
}

func (tr *tree) readLatest(n *cluster.Node) error {
	var reply *pb.RangeResponse
	err := cluster.Poll(tr.ctx, func() (err error) {
		reply, err = pb.NewKVClient(n.Conn()).Range(tr.ctx, &pb.RangeRequest{Key: []byte("key")})
		return err
	})
	if err == nil && (len(reply.Kvs) != 1 || string(reply.Kvs[0].Value) != fmt.Sprint(tr.value)) {
		err = fmt.Errorf("%s answered %v, want %d", n.Name, reply.Kvs, tr.value)
	}
	return err
}

func (tr *tree) metric(n *cluster.Node, name string) float64 {
	tr.Helper()
	value, err := n.Metric(tr.ctx, name)
	tr.must(err)
	return value
}

func TestTheTreeIsBoundedAndMendsAroundADeadInnerReplica(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 1}, 10)
	if fed := tr.metric(tr.Node(0), "swapline_downstream_replicas"); fed > 4 {
		t.Errorf("the voter feeds %v replicas, want at most 4", fed)
	}
	for _, via := range replicas {
		tr.write(via)
		tr.expectLatest(replicas...)
	}

	var inner *cluster.Node
	for _, n := range replicas {
		if tr.metric(n, "swapline_downstream_replicas") > 0 {
			inner = n
		}
	}
	if inner == nil {
		t.Fatal("no read replica feeds another")
	}
	inner.Kill()
	tr.write(tr.Node(0))
	tr.expectLatest(tr.Others(inner)...)
	tr.must(inner.Start())
	tr.expectLatest(inner)
}

func TestThoseBelowFrozenInnerReplicasMoveAndServe(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 1}, 10)
	var frozen, rest []*cluster.Node
	for _, n := range replicas {
		if len(frozen) < 2 && tr.metric(n, "swapline_downstream_replicas") > 0 {
			frozen = append(frozen, n)
		} else {
			rest = append(rest, n)
		}
	}
	if len(frozen) == 0 {
		t.Fatal("no read replica feeds another")
	}
	for _, n := range frozen {
		n.Pause()
	}
	tr.write(tr.Node(0))
	tr.expectLatest(rest...)
	for _, n := range frozen {
		n.Resume()
	}
	tr.expectLatest(frozen...)
}

func TestCrowdedRoundsAskTheVoterAndDoWithoutIt(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 1, Proxy: true}, 5)
	i := slices.IndexFunc(replicas, func(n *cluster.Node) bool { return tr.metric(n, "swapline_tree_depth") == 2 })
	if i < 0 {
		t.Fatal("no read replica is two hops from the voter")
	}
	leaf := replicas[i]
	for tr.metric(leaf, "swapline_read_round_shortcuts_total") < 5 {
		tr.write(tr.Node(0))
		tr.must(tr.readTogether(leaf))
	}
	tr.SetLinks([]*cluster.Node{leaf}, tr.Voters(), cluster.Link{Cut: cluster.BlackHole})
	for range 10 {
		tr.write(tr.Node(0))
		tr.must(tr.readTogether(leaf))
	}
}

// readTogether makes many reads at once. Each waits out refusals, and must find the latest value.
func (tr *tree) readTogether(n *cluster.Node) error {
	var readers errgroup.Group
	for range 500 {
		readers.Go(func() error { return tr.readLatest(n) })
	}
	return readers.Wait()
}

func TestLeasesAndWatchesWorkThroughAReadReplica(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 3}, 1)
	conn := replicas[0].Conn()
	watch, err := pb.NewWatchClient(conn).Watch(tr.ctx, grpc.WaitForReady(true))
	tr.must(err)
	tr.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	_, err = watch.Recv()
	tr.must(err)
	tr.write(tr.Node(0))
	if seen, err := watch.Recv(); err != nil || len(seen.Events) != 1 || string(seen.Events[0].Kv.Value) != "2" {
		t.Errorf("the watch got %v, %v; want the second write", seen, err)
	}

	leases := pb.NewLeaseClient(conn)
	lease, err := leases.LeaseGrant(tr.ctx, &pb.LeaseGrantRequest{TTL: 600})
	tr.must(err)
	renewals, err := leases.LeaseKeepAlive(tr.ctx)
	tr.must(err)
	tr.must(renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}))
	if renewed, err := renewals.Recv(); err != nil || renewed.TTL != 600 {
		t.Errorf("the keep-alive got %v, %v; want a TTL of 600", renewed, err)
	}
	if left, err := leases.LeaseTimeToLive(tr.ctx, &pb.LeaseTimeToLiveRequest{ID: lease.ID}); err != nil || left.TTL < 500 || left.TTL > 600 {
		t.Errorf("time to live is %v, %v; want nearly 600", left, err)
	}
}

func TestACutOffReadReplicaRefusesAndThenSwapsOnce(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 3, Proxy: true, Flags: []string{"--snapshot-count=20", "--snapshot-catchup-entries=5"}}, 1)
	cut := replicas[0]
	tr.Partition(cluster.Reset, cut)
	for range 60 {
		tr.write(tr.Node(0))
	}
	if _, err := pb.NewKVClient(cut.Conn()).Range(tr.ctx, &pb.RangeRequest{Key: []byte("key")}); status.Code(err) != codes.Unavailable {
		t.Errorf("a linearizable read on the cut-off replica gave %v, want Unavailable", err)
	}
	for _, voter := range tr.Voters() {
		tr.must(voter.WaitMetric(tr.ctx, "swapline_log_first_index", 30))
	}

	before := tr.metric(cut, "swapline_snapshot_installs_total")
	tr.Heal()
	tr.expectLatest(cut)
	tr.must(cut.WaitMetric(tr.ctx, "etcd_server_proposals_applied_total", 60))
	if installs := tr.metric(cut, "swapline_snapshot_installs_total") - before; installs != 1 {
		t.Errorf("%v installs, want 1", installs)
	}
}

func TestAReadReplicaOnASlowLinkTakesALargeEntry(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 1, Proxy: true, WholeFiles: true}, 1)
	// The entry takes longer to arrive than either end waits for a silent peer.
	tr.SetLinks(tr.Nodes(), tr.Nodes(), cluster.Link{BytesPerSecond: 300_000})
	_, err := pb.NewKVClient(tr.Node(0).Conn()).Put(tr.ctx, &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 1<<20)})
	tr.must(err)
	const applied = "etcd_server_proposals_applied_total"
	ctx, cancel := context.WithTimeout(tr.ctx, 30*time.Second)
	defer cancel()
	tr.must(replicas[0].WaitMetric(ctx, applied, tr.metric(tr.Node(0), applied)))
}

func TestAReadReplicaLeavesAVoterThatBecomesTheLeader(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 3}, 1)
	const fed = "swapline_downstream_replicas"
	var feeder *cluster.Node
	tr.must(cluster.Poll(tr.ctx, func() error {
		for _, feeder = range tr.Voters() {
			if tr.metric(feeder, fed) > 0 {
				return tr.makeLeader(feeder)
			}
		}
		return errors.New("no voter feeds the read replica")
	}))
	tr.must(cluster.Poll(tr.ctx, func() error {
		if tr.metric(feeder, fed) > 0 {
			return errors.New("the new leader still feeds the read replica")
		}
		return nil
	}))
	tr.write(feeder)
	tr.expectLatest(replicas...)
}

func (tr *tree) makeLeader(n *cluster.Node) error {
	leader, err := tr.Leader(tr.ctx)
	if err != nil {
		return err
	}
	own, err := n.Status(tr.ctx)
	if err == nil {
		_, err = pb.NewMaintenanceClient(leader.Conn()).MoveLeader(tr.ctx, &pb.MoveLeaderRequest{TargetID: own.Header.MemberId})
	}
	return err
}

func TestReplicasThatWaitForAFileSpareTheLeader(t *testing.T) {
	tr, replicas := grow(t, cluster.Options{Size: 3, Proxy: true, WholeFiles: true}, 3)
	tr.fill(1)
	leader, err := tr.Leader(tr.ctx)
	tr.must(err)
	const sent = "swapline_snapshot_sent_bytes_total"
	before := tr.metric(leader, sent)
	// Both followers are then busy for twice as long as a replica does without.
	tr.SetLinks(tr.Voters(), replicas, cluster.Link{BytesPerSecond: 256 << 10})
	tr.empty(replicas)
	tr.join(replicas)
	if bytes := tr.metric(leader, sent) - before; bytes != 0 {
		t.Errorf("the leader sent %v bytes of its file, want none", bytes)
	}
}
