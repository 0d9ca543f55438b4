package lease

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The applier keeps moving, ten seconds behind the log. Lease 1 is renewed in time, and lease 2 is abandoned.
//
// Promises: lease-8.
func TestBacklogOfQuickEntriesEndsOnlyAbandonedLeases(t *testing.T) {
	const ttl, lag = 3, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store, began := statetest.New(t), time.Now()
		var proposed [3]atomic.Bool
		redials := newRedials(store, func() bool { return true }, new(serviceRecord))
		timers := NewTimers(TimerOptions{
			Redials:       redials,
			Pin:           store.Pin,
			HasLeader:     func() bool { return true },
			IsLeader:      func() bool { return true },
			Slowdown:      func() int { return 1 },
			LateSomewhere: func() bool { return false },
			Progress:      func() (applied, committed uint64) { return uint64(time.Since(began)), uint64(time.Since(began) + lag) },
			Expire: func(_ context.Context, stamps []state.LeaseStamp) error {
				for _, s := range stamps {
					proposed[s.ID].Store(true)
				}
				return store.Apply(state.Expire(stamps)).Err
			},
			Metrics: prometheus.NewRegistry(),
		})
		store.Published = func(_ *backend.View, fx state.Effects) { timers.Observe(fx.Leases) }
		var running sync.WaitGroup
		running.Go(func() { timers.Run(t.Context()) })
		running.Go(func() { redials.Run(t.Context()) })
		t.Cleanup(running.Wait)
		store.Do(&pb.LeaseGrantRequest{ID: 1, TTL: ttl}, &pb.LeaseGrantRequest{ID: 2, TTL: ttl})
		time.Sleep(lag)
		for range 2 * ttl {
			time.Sleep(time.Second)
			store.Apply(state.KeepAlives([]state.KeepAlive{{ID: 1, Credential: state.Server}}))
		}
		if proposed[1].Load() || !proposed[2].Load() {
			t.Errorf("an expiry was proposed for the renewed lease: %v; for the abandoned one: %v", proposed[1].Load(), proposed[2].Load())
		}
	})
}
