package api_test

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/memory"
)

// Each holds an extent of about 1 MiB.
func TestUnreadBackupsAreRefusedWithinTheBudget(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	client := h.clientWith(clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithStaticStreamWindowSize(64 << 10)}}, h.Node(0))
	must(client.Put(h.ctx, "large", strings.Repeat("v", 1<<20)))
	var err error
	for open := 0; err == nil && open < memory.ClientBytes>>20; open++ {
		_, err = must(pb.NewMaintenanceClient(client.ActiveConnection()).Snapshot(h.ctx, new(pb.SnapshotRequest))).Recv()
	}
	h.expect("one backup too many", err, rpctypes.ErrTooManyRequests)
	if counted := must(h.Node(0).Metric(h.ctx, "swapline_overload_refusals_total")); counted != 1 {
		t.Errorf("one refusal was counted %v times", counted)
	}
	h.expect("another client's backup", h.Node(0).SaveBackup(h.ctx, t.TempDir()+"/backup.db"), nil)
}

func TestALeasesKeysAreReadWhereTheyAreAskedFor(t *testing.T) {
	const keys, keyBytes, calls, allocated = 100, 10_000, 50, "go_memstats_alloc_bytes_total"
	h := start(t, cluster.Options{Size: 1})
	leader, reader := h.Node(0), must(h.AddReadReplica())
	h.expect("the read replica's start", reader.WaitHealthy(h.ctx), nil)
	client := h.client(reader)
	lease := must(client.Grant(h.ctx, 600)).ID
	for i := range keys {
		must(client.Put(h.ctx, fmt.Sprintf("%0*d", keyBytes, i), "", clientv3.WithLease(lease)))
	}
	must(client.Defragment(h.ctx, leader.ClientURL)) // so that no flush is still to come
	before := must(leader.Metric(h.ctx, allocated))
	for range calls {
		if got := must(client.TimeToLive(h.ctx, lease, clientv3.WithAttachedKeys())); len(got.Keys) != keys || got.GrantedTTL != 600 || got.TTL < 1 || got.TTL > 600 {
			t.Fatalf("got %d keys, and %d s of %d", len(got.Keys), got.TTL, got.GrantedTTL)
		}
	}
	if grown := must(leader.Metric(h.ctx, allocated)) - before; grown > keys*keyBytes*calls {
		t.Errorf("the leader allocated %.0f MB for another replica's client", grown/1e6)
	}
}

// Promises: read-8.
func TestIdleHealthWatchesHoldNoneOfTheBudget(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	health := grpc_health_v1.NewHealthClient(h.client(h.Node(0)).ActiveConnection())
	request := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("s", 1<<20)}
	for range memory.ClientBytes >> 21 {
		_, err := must(health.Watch(h.ctx, request)).Recv()
		h.expect("watch", err, nil)
	}
}
