package replica

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
)

// runHere runs a sole voter inside the test, or a read replica of these.
func runHere(t *testing.T, follow ...string) *Replica {
	t.Helper()
	urls := []string{"http://" + clustertest.FreeAddress(t)}
	r, err := Open(Config{
		Name: "a", DataDir: t.TempDir(), ListenPeerURLs: urls, PeerURLs: urls, ClientURLs: urls, InitialCluster: map[string][]string{"a": urls}, Follow: follow,
		HeartbeatInterval: 100 * time.Millisecond, ElectionTimeout: time.Second, Quota: 64 << 20,
		AuditInterval: time.Hour, WatchProgressInterval: time.Hour, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	storetest.Must(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := r.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	soon(t, "it catches up", r.reads.CaughtUp)
	return r
}

func soon(t *testing.T, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; !holds(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("it never happened that ", what)
		}
	}
}

// Promises: lease-4.
func TestNoLeaseExpiresWhileHoldersQueueAtAReadReplica(t *testing.T) {
	t.Parallel()
	voter := runHere(t)
	reader := runHere(t, voter.config.PeerURLs...)
	ended := reader.Leases().Holders.Enter()
	_, err := voter.Requests().Commit(t.Context(), state.Server, &pb.LeaseGrantRequest{ID: 1, TTL: 2})
	storetest.Must(t, err)
	gone := func() bool {
		return voter.Leases().Expiry.Timers.TimeLeft([]int64{1})[0] == lease.Ended
	}
	if time.Sleep(5 * time.Second); gone() {
		t.Error("the lease expired while its holder was queueing")
	}
	ended()
	soon(t, "the lease expires afterwards", gone)
}
