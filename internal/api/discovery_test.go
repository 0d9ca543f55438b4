package api_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestASyncDuringARestartLeavesAClientBothItsReadReplicas(t *testing.T) {
	if err := syncWithoutOne(t, func(h harness, n *cluster.Node) { h.expect("stop", n.Terminate(h.ctx), nil) }); err != nil {
		t.Error(err)
	}
}

func TestASyncAfterACrashLeavesAClientBothItsReadReplicas(t *testing.T) {
	if err := syncWithoutOne(t, func(_ harness, n *cluster.Node) { n.Kill() }); err != nil {
		t.Error(err)
	}
}

// Like a machine without power, it refuses no connection.
func TestASyncDuringAPauseLeavesAClientBothItsReadReplicas(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	other, paused := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	paused.Pause()
	h.awaitListed(other, 1)
	client := h.client(other)
	h.expect("sync", client.Sync(h.ctx), nil)
	if len(client.Endpoints()) != 2 {
		t.Fatalf("after a sync, the client has %v", client.Endpoints())
	}
	paused.Resume()
	h.awaitListed(paused, 2)
	other.Kill()
	must(client.Get(h.ctx, "k"))
}

// The replica that is cut off is left out, since it would take the calls of clients that name no port.
func TestASyncDuringACutLeavesAClientAWayBack(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Proxy: true})
	other, cut := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	h.Partition(cluster.BlackHole, cut)
	h.awaitListed(other, 1)
	client := h.client(other)
	h.expect("sync", client.Sync(h.ctx), nil)
	var fault error
	if len(client.Endpoints()) != 2 {
		fault = fmt.Errorf("after a sync, the client has only %v", client.Endpoints())
	}
	knownbug.FailsAtTimes(t, fault)
}

// startCutOffFallback returns a client that has synced after one of two read replicas was restarted behind a cut.
func startCutOffFallback(t *testing.T) (harness, *clientv3.Client) {
	h := start(t, cluster.Options{Size: 1, Proxy: true})
	other, cut := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	h.expect("stop", cut.Terminate(h.ctx), nil)
	h.awaitListed(other, 1)
	h.Partition(cluster.BlackHole, cut)
	h.expect("start", cut.Start(), nil)
	h.awaitCut(cut)
	client := h.client(other)
	h.expect("sync", client.Sync(h.ctx), nil)
	return h, client
}

func asFallback(n *cluster.Node) string {
	port := strings.LastIndex(n.ClientURL, ":") + 1
	return n.ClientURL[:port] + "0" + n.ClientURL[port:]
}

func (h harness) awaitCut(cut *cluster.Node) {
	h.expect("notice the cut", cluster.Poll(h.ctx, func() error {
		_, err := pb.NewClusterClient(cut.Conn()).MemberList(clientv3.WithRequireLeader(h.ctx), new(pb.MemberListRequest))
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			return fmt.Errorf("it answers with %w", err)
		}
		return nil
	}), nil)
}

func TestAFallbackThatHasCaughtUpAnswersSerializableReadsInAnOutage(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	fallback := must(h.AddReadReplica())
	h.expect("catch up", fallback.WaitHealthy(h.ctx), nil)
	h.Node(0).Kill()
	client := h.clientWith(clientv3.Config{Endpoints: []string{asFallback(fallback)}, MaxUnaryRetries: 1})
	for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(100 * time.Millisecond) { // for it to notice
		h.expect("read", second(client.Get(h.ctx, "k", clientv3.WithSerializable())), nil)
		txn := client.Txn(h.ctx).Then(clientv3.OpGet("k", clientv3.WithSerializable()))
		h.expect("read in a transaction", second(txn.Commit()), nil)
	}
}

func TestAFallbackThatHasCaughtUpTakesNoWriteOnceItIsCutOff(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Proxy: true})
	other, cut := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(cut, 2)
	h.expect("catch up", cut.WaitHealthy(h.ctx), nil)
	h.Partition(cluster.BlackHole, cut)
	h.awaitCut(cut)
	client := h.clientWith(clientv3.Config{Endpoints: []string{other.ClientURL, asFallback(cut)}})
	put, absent := clientv3.OpPut("k", "v"), clientv3.Compare(clientv3.Version("k"), "=", 0)
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		h.expect("a simple transaction", second(client.Txn(h.ctx).If(absent).Then(put).Commit()), nil)
		h.expect("a nested one", second(client.Txn(h.ctx).Then(clientv3.OpTxn(nil, []clientv3.Op{put}, nil)).Commit()), nil)
	}
}

func TestACutOffFallbackTakesNoCallOfAClientThatNamesNoPort(t *testing.T) {
	h, client := startCutOffFallback(t)
	var err error
	for began := time.Now(); err == nil && time.Since(began) < 30*time.Second; {
		_, err = pb.NewKVClient(client.ActiveConnection()).Range(h.ctx, &pb.RangeRequest{Key: []byte("k")}, grpc.CallAuthority("localhost"))
	}
	knownbug.Fails(t, err)
}

func TestAFallbackThatReachesNoPeerAfterItsRestartTakesNoCall(t *testing.T) {
	h, client := startCutOffFallback(t)
	var callers errgroup.Group
	for range 8 {
		callers.Go(func() error {
			for began := time.Now(); time.Since(began) < 2*time.Second; {
				put, err := client.Put(h.ctx, "k", "v")
				if err != nil {
					return err
				}
				if got, err := client.Get(h.ctx, "k", clientv3.WithSerializable()); err != nil || got.Header.Revision < put.Header.Revision {
					return fmt.Errorf("after revision %d, a read got %v: %w", put.Header.Revision, got, err)
				}
			}
			return nil
		})
	}
	h.expect("call", callers.Wait(), nil)
}

// The replica that is asked has taken no census before, and the client has just connected.
func syncWithoutOne(t *testing.T, takeAway func(harness, *cluster.Node)) error {
	h := start(t, cluster.Options{Size: 1})
	first, other := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(first, 2)
	takeAway(h, first)
	h.awaitListed(other, 1)
	client := h.client(first, other)
	h.expect("sync", client.Sync(h.ctx), nil)
	if len(client.Endpoints()) != 2 {
		return fmt.Errorf("after a sync, the client has %v", client.Endpoints())
	}
	h.expect("start", first.Start(), nil)
	h.awaitListed(first, 2)
	other.Kill()
	must(client.Get(h.ctx, "k"))
	return nil
}

// Its farewell before an earlier restart no longer counts.
func TestASyncTakesAClientOffACutOffReadReplica(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Proxy: true})
	other, cut := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	h.expect("stop", cut.Terminate(h.ctx), nil)
	h.awaitListed(other, 1)
	h.expect("start", cut.Start(), nil)
	h.awaitListed(other, 2)
	h.Partition(cluster.BlackHole, cut)
	h.awaitListed(other, 1)
	client := h.client(other)
	h.expect("sync", client.Sync(h.ctx), nil)
	if got := client.Endpoints(); len(got) != 1 || got[0] != other.ClientURL {
		t.Errorf("after a sync, the client has %v", got)
	}
}

func TestASyncTakesAClientsCallsOffAPausedReadReplica(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	other, paused := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	client := h.client(paused, other)
	must(client.Get(h.ctx, "k"))
	paused.Pause()
	h.awaitListed(other, 1)
	h.expect("sync", cluster.Poll(h.ctx, func() error {
		ctx, cancel := context.WithTimeout(h.ctx, time.Second) // every second one goes to the paused replica
		defer cancel()
		return client.Sync(ctx)
	}), nil)
	for range 10 {
		must(client.Put(h.ctx, "k", "v"))
	}
}

func TestMemberListIsAnsweredAfterTheOtherReadReplicaIsStopped(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	first, other := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	client := h.client(other)
	must(client.MemberList(h.ctx))
	h.expect("stop", first.Terminate(h.ctx), nil)
	h.awaitListed(other, 1)
	time.Sleep(time.Second) // the client is no longer one that is starting
	if list := must(client.MemberList(h.ctx)).Members; len(list) != 1 || list[0].Name != other.Name || list[0].ClientURLs[0] != other.ClientURL {
		t.Errorf("it lists %v", list)
	}
}

// awaitListed waits until a node names that many members.
func (h harness) awaitListed(n *cluster.Node, want int) {
	h.t.Helper()
	h.expect("list", cluster.Poll(h.ctx, func() error {
		if list, err := pb.NewClusterClient(n.Conn()).MemberList(h.ctx, new(pb.MemberListRequest)); len(list.GetMembers()) != want {
			return fmt.Errorf("got %v: %w", list, err)
		}
		return nil
	}), nil)
}
