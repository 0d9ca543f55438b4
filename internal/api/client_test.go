package api_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestLocksAndTransactionsCountExactlyAcrossReplicas(t *testing.T) {
	const rounds = 15
	h := start(t, cluster.Options{Size: 3})
	var workers errgroup.Group
	for _, n := range h.Nodes() {
		client := h.client(n)
		mutex := concurrency.NewMutex(must(concurrency.NewSession(client)), "lock")
		workers.Go(func() (err error) {
			for i := 0; i < rounds && err == nil; i++ {
				err = mutex.Lock(h.ctx)
				count := len(must(client.Get(h.ctx, "locked/", clientv3.WithPrefix())).Kvs)
				err = errors.Join(err, second(client.Put(h.ctx, fmt.Sprint("locked/", count), "")), mutex.Unlock(h.ctx))
			}
			return err
		})
		workers.Go(func() (err error) {
			for i := 0; i < rounds && err == nil; i++ {
				_, err = concurrency.NewSTM(client, func(stm concurrency.STM) error {
					stm.Put("tally", stm.Get("tally")+"|")
					return nil
				})
			}
			return err
		})
	}
	h.expect("count", workers.Wait(), nil)
	client := h.client(h.Nodes()...)
	locked := must(client.Get(h.ctx, "locked/", clientv3.WithPrefix())).Count
	if tally := len(must(client.Get(h.ctx, "tally")).Kvs[0].Value); locked != 3*rounds || tally != 3*rounds {
		t.Errorf("counted %d under the lock and %d in transactions, want %d", locked, tally, 3*rounds)
	}
}

func TestElectionPassesOnWhenTheWinnerGoesSilent(t *testing.T) {
	const ttl = 3 * time.Second
	h := start(t, cluster.Options{Size: 3})
	candidate := func(n *cluster.Node) (*concurrency.Session, *concurrency.Election) {
		session := must(concurrency.NewSession(h.client(n), concurrency.WithTTL(int(ttl.Seconds()))))
		return session, concurrency.NewElection(session, "chief")
	}
	began := time.Now()
	silent, first := candidate(h.Node(0))
	h.expect("first campaign", first.Campaign(h.ctx, "first"), nil)
	_, next := candidate(h.Node(1))
	time.Sleep(ttl / 2)
	silent.Orphan()
	h.expect("next campaign", next.Campaign(h.ctx, "next"), nil)
	if waited := time.Since(began); waited < ttl {
		t.Errorf("the winner's lease ended after %v", waited)
	}
	if chief := must(first.Leader(h.ctx)).Kvs[0].Value; string(chief) != "next" {
		t.Errorf("the chief is %q", chief)
	}
}

func TestOneStreamRenewsManyLeasesInOrder(t *testing.T) {
	const asked, granted = 10_000, 50
	h := start(t, cluster.Options{Size: 3})
	leases := pb.NewLeaseClient(h.follower().Conn())
	for id := range int64(granted) {
		must(leases.LeaseGrant(h.ctx, &pb.LeaseGrantRequest{ID: id + 1, TTL: 100 + id}))
	}
	stream := must(leases.LeaseKeepAlive(h.ctx))
	var sender errgroup.Group
	sender.Go(func() (err error) {
		for id := int64(1); id <= asked && err == nil; id++ {
			err = stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
		}
		return errors.Join(err, stream.CloseSend())
	})
	for id := range int64(asked) {
		want := 100 + id
		if id >= granted {
			want = 0
		}
		if got := must(stream.Recv()); got.ID != id+1 || got.TTL != want {
			t.Fatalf("got %v, want lease %d with TTL %d", got, id+1, want)
		}
	}
	h.expect("end of the stream", second(stream.Recv()), io.EOF)
	h.expect("send", sender.Wait(), nil)
}

func TestWatchOnALaggingReplicaMissesNothing(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: shortLog})
	lagging := h.follower()
	others := h.client(h.Others(lagging)...)
	responses := h.watch(h.client(lagging), "key")
	var values []string
	write := func() {
		for range 10 {
			values = append(values, strconv.Itoa(len(values)))
			must(others.Put(h.ctx, "key", values[len(values)-1]))
		}
	}
	write()
	h.throughSwap(lagging, others, write)
	write()
	h.expectValues(responses, values...)
}

// The replica's link is too slow to bring it a file while the test lasts.
func TestReplicaThatIsBehindKeepsItsWatchersCurrent(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, WholeFiles: true, Flags: shortLog})
	lagging, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuth(h.client(leader))
	root, machine := h.login("root", leader), h.login("machine", lagging)
	for i := range 60 {
		must(root.Put(h.ctx, fmt.Sprint("bulk", i), string(must(io.ReadAll(io.LimitReader(rand.Reader, 512<<10))))))
	}
	must(machine.Get(h.ctx, "mine/a"))
	responses := h.watch(machine, "mine/a")

	h.Partition(cluster.Reset, lagging)
	must(root.Put(h.ctx, "mine/a", "while away"))
	h.outrunLog(root)
	h.SetLinks(h.Others(lagging), []*cluster.Node{lagging}, cluster.Link{BytesPerSecond: 2 << 20})
	h.SetLinks([]*cluster.Node{lagging}, h.Others(lagging), cluster.Link{})
	h.expectValues(responses, "while away")
	revision := must(root.Put(h.ctx, "mine/a", "during the transfer")).Header.Revision
	h.expectValues(responses, "during the transfer")
	h.expect("ask for progress", machine.RequestProgress(h.ctx), nil)
	if progress := <-responses; progress.Header.Revision != revision {
		t.Errorf("progress is at %d, want %d", progress.Header.Revision, revision)
	}
	if refused := <-machine.Watch(h.ctx, "bulk0", clientv3.WithRev(1)); !refused.Canceled {
		t.Errorf("a watch without permission got %d events", len(refused.Events))
	}
	h.expectValues(h.watch(machine, "mine/a", clientv3.WithRev(1)), "while away", "during the transfer")
	if installs := must(lagging.Metric(h.ctx, "swapline_snapshot_installs_total")); installs != 0 {
		t.Fatal("the replica caught up, so nothing shows that it borrowed events")
	}

	h.expect("restart", lagging.Restart(), nil) // it now serves nothing from its file, but still borrows events
	must(root.Put(h.ctx, "mine/a", "after a restart"))
	h.expectValues(responses, "after a restart")
	if _, err := lagging.Get(h.ctx, "/readyz/serializable_read"); err == nil {
		t.Fatal("the replica caught up after its restart, so nothing shows that it borrowed events")
	}

	h.Heal()
	h.expect("install the file", lagging.WaitMetric(h.ctx, "swapline_snapshot_installs_total", 1), nil)
	must(root.Put(h.ctx, "mine/a", "after"))
	h.expectValues(responses, "after")
}

func TestWatcherLeavesACutOffReplica(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	alone := h.follower()
	client, others := h.client(alone), h.client(h.Others(alone)...)
	responses := h.watch(client, "key")
	h.compactAll(client)
	client.SetEndpoints(h.Endpoints()...)
	h.Partition(cluster.BlackHole, alone)
	must(others.Put(h.ctx, "key", "meanwhile"))
	h.expectValues(responses, "meanwhile")
}

// One client knows no other replica, and outlasts the partition. The other does not resume by itself, and is told to.
//
// Promises: watch-14.
func TestWatchersThatCannotMoveMissNothingInAPartition(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	alone, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuth(h.client(leader))
	root, machine := h.login("root", leader), h.login("machine", alone)
	responses := h.watch(machine, "mine/a")
	token := must(root.Authenticate(h.ctx, "machine", password)).Token
	plain := must(pb.NewWatchClient(alone.Conn()).Watch(metadata.AppendToOutgoingContext(h.ctx, rpctypes.TokenFieldNameGRPC, token)))
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("mine/a")}}
	h.expect("create a watch", plain.Send(&pb.WatchRequest{RequestUnion: create}), nil)
	must(plain.Recv())

	h.Partition(cluster.BlackHole, alone)
	h.expect("move a stream", alone.WaitMetric(h.ctx, "swapline_watch_streams_moved_total", 1), nil)
	_, err := pb.NewAuthClient(alone.Conn()).Authenticate(h.ctx, &pb.AuthenticateRequest{Name: "machine", Password: password})
	if status.Code(rpctypes.Error(err)) != codes.Unavailable {
		t.Errorf("a login failed with %v, on which the client would give up its watches", err)
	}
	must(root.Put(h.ctx, "mine/a", "meanwhile"))
	progress := must(plain.Recv())
	if got, err := plain.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("a stream that does not resume got %v, %v", got, err)
	}
	h.Heal()
	h.expectValues(responses, "meanwhile")
	h.expectValues(h.watch(machine, "mine/a", clientv3.WithRev(progress.Header.Revision+1)), "meanwhile")
}

func TestWatchStartsAfterAWriteOnTheSameReplica(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	client := h.client(h.follower())
	for i := range 100 {
		key := strconv.Itoa(i)
		must(client.Put(h.ctx, key, "before"))
		responses := h.watch(client, key)
		must(client.Put(h.ctx, key, "after"))
		h.expectValues(responses, "after")
	}
}

func TestCutOffReplicaSendsStreamsAway(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	alone := h.follower()
	client := h.client(alone)
	lease := must(client.Grant(h.ctx, 60)).ID
	needsLeader := clientv3.WithRequireLeader(h.ctx)
	renewals := must(pb.NewLeaseClient(alone.Conn()).LeaseKeepAlive(h.ctx))
	idle := must(pb.NewLeaseClient(alone.Conn()).LeaseKeepAlive(needsLeader))
	responses := client.Watch(needsLeader, "key", clientv3.WithCreatedNotify())
	<-responses

	h.Partition(cluster.BlackHole, alone)
	h.expect("send a keep-alive", renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}), nil)
	if reply, err := renewals.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("a keep-alive got %v, %v, want Unavailable", reply, err)
	}
	last := <-responses
	for last.IsProgressNotify() { // which comes before a move
		last = <-responses
	}
	h.expect("open watch", last.Err(), rpctypes.ErrNoLeader)
	h.expect("idle keep-alive stream", second(idle.Recv()), rpctypes.ErrNoLeader)
	h.expect("new call", second(client.Put(needsLeader, "key", "")), rpctypes.ErrNoLeader)
}

func TestATransactionThatOnlyComparesIsLinearizable(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	cutOff, others := h.follower(), h.client(must(h.Leader(h.ctx)))
	holder := h.client(cutOff)
	stillMine := clientv3.Compare(clientv3.CreateRevision("lock"), "=", must(holder.Put(h.ctx, "lock", "mine")).Header.Revision)
	if !must(holder.Txn(h.ctx).If(stillMine).Commit()).Succeeded {
		t.Fatal("the holder does not find its lock")
	}

	h.Partition(cluster.Reset, cutOff)
	must(others.Delete(h.ctx, "lock"))
	if reply, err := holder.Txn(h.ctx).If(stillMine).Commit(); err == nil {
		t.Errorf("a replica that is cut off answered that the lock is held: %v", reply.Succeeded)
	}
	if !must(holder.Txn(h.ctx).If(stillMine).Then(clientv3.OpGet("lock", clientv3.WithSerializable())).Commit()).Succeeded {
		t.Error("a transaction that asks to be serializable was not answered from the replica's own file")
	}
}

func TestStoppingReplicaHandsItsWatchersOver(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	stopping := h.follower()
	client, others := h.client(stopping), h.client(h.Others(stopping)...)
	responses := h.watch(client, "key")
	h.compactAll(client)
	client.SetEndpoints(h.Endpoints()...)
	must(others.Put(h.ctx, "key", "before"))
	h.expect("stop", stopping.Terminate(h.ctx), nil)
	must(others.Put(h.ctx, "key", "after"))
	h.expectValues(responses, "before", "after")
}

func TestLargeRequestsAndReplies(t *testing.T) {
	const keys = 6
	h := start(t, cluster.Options{Size: 1})
	client := h.client(h.Node(0))
	h.expect("1.6 MiB", second(client.Put(h.ctx, "key", strings.Repeat("v", 1600<<10))), rpctypes.ErrRequestTooLarge)
	kv := pb.NewKVClient(h.Node(0).Conn())
	if _, err := kv.Put(h.ctx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 3<<20)}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("3 MiB: got %v, want ResourceExhausted", err)
	}
	for i := range keys {
		must(client.Put(h.ctx, fmt.Sprint("key", i), strings.Repeat("v", 1400<<10)))
	}
	if got := len(must(client.Get(h.ctx, "key", clientv3.WithPrefix())).Kvs); got != keys {
		t.Errorf("read %d keys, want %d", got, keys)
	}

	// A stream keeps its view while its keys are deleted and compacted away.
	stream := must(kv.RangeStream(h.ctx, &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte{0}}))
	chunk := must(stream.Recv()).RangeResponse
	deleted := must(client.Delete(h.ctx, "key", clientv3.WithPrefix(), clientv3.WithPrevKV()))
	must(client.Compact(h.ctx, deleted.Header.Revision, clientv3.WithCompactPhysical()))
	streamed := len(chunk.Kvs)
	for chunk.Header == nil {
		chunk = must(stream.Recv()).RangeResponse
		streamed += len(chunk.Kvs)
	}
	if streamed != keys || chunk.Count != keys || chunk.Header.MemberId == 0 {
		t.Errorf("streamed %d keys, and last count %d and header %v", streamed, chunk.Count, chunk.Header)
	}
}

func TestMaintenance(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	leader, follower := must(h.Leader(h.ctx)), h.follower()
	client := h.client(follower)
	revision := must(client.Put(h.ctx, "key", "value")).Header.Revision
	must(client.Defragment(h.ctx, follower.ClientURL))
	hashes := map[uint32]bool{}
	for _, n := range h.Nodes() {
		h.expect("catch up", cluster.Poll(h.ctx, func() error { return second(client.HashKV(h.ctx, n.ClientURL, revision)) }), nil)
		hashes[must(client.HashKV(h.ctx, n.ClientURL, revision)).Hash] = true
	}
	if members := must(client.MemberList(h.ctx)).Members; len(hashes) != 1 || len(members) != 3 {
		t.Errorf("hashes %v from members %v", hashes, members)
	}

	snapshot := must(io.ReadAll(must(client.SnapshotWithVersion(h.ctx)).Snapshot))
	image, digest := snapshot[:len(snapshot)-sha256.Size], snapshot[len(snapshot)-sha256.Size:]
	if sum := sha256.Sum256(image); len(image)%512 != 0 || !bytes.Equal(sum[:], digest) {
		t.Errorf("a snapshot of %d bytes does not end in its digest", len(snapshot))
	}

	id := must(follower.Status(h.ctx)).Header.MemberId
	h.expect("move from a follower", second(client.MoveLeader(h.ctx, id)), rpctypes.ErrNotLeader)
	h.expect("move to nobody", second(h.client(leader).MoveLeader(h.ctx, 42)), rpctypes.Error(rpctypes.ErrGRPCBadLeaderTransferee))
	must(h.client(leader).MoveLeader(h.ctx, id))
	if now := must(h.Leader(h.ctx)); now != follower {
		t.Errorf("the leader is %s, want %s", now.Name, follower.Name)
	}
}
