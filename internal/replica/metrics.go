package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

type metrics struct {
	forwardedReads, forwardedWrites prometheus.Counter
	throttledWrites, shortcuts      prometheus.Counter
}

func newMetrics(r *Replica) metrics {
	declare := metric.In(r.config.Metrics)
	declare.GaugeFunc("etcd_server_has_leader", "1 while this replica knows of a leader.", func() float64 { return metric.Flag(hasLeader(r.routes)) })
	declare.GaugeFunc("etcd_server_proposals_applied_total", "The applied index.", func() float64 { return float64(r.store.Applier.Applied()) })
	declare.GaugeFunc("swapline_log_first_index", "The oldest entry that this replica can send to a peer.", func() float64 { return float64(r.store.FirstIndex()) })

	declare.GaugeFunc("etcd_debugging_mvcc_keys_total", "Keys that exist, as of at most five seconds ago.", countKeys(r.store))

	forwarded := declare.Counters("swapline_forwarded_requests_total", "Requests that this replica passed to another.", "kind")
	declare.GaugeFunc("swapline_network_congested", "1 while most voters report that their read rounds are late.",
		func() float64 { return metric.Flag(r.admission.Congested()) })
	declare.GaugeFunc("swapline_lease_slowdown", "How many times slower than real time leases age, since renewals are late.",
		func() float64 { return float64(slowdown(r.health)) })
	return metrics{
		shortcuts:       declare.Counter("swapline_read_round_shortcuts_total", "Read indexes that came straight from the voter above the upstream."),
		throttledWrites: declare.Counter("swapline_throttled_writes_total", "Writes refused so that reads would not queue for a processor or the network."),
		forwardedReads:  forwarded.WithLabelValues("read"),
		forwardedWrites: forwarded.WithLabelValues("write"),
	}
}

// countKeys remembers its answer for a while, since the status page gathers all metrics several times a second.
func countKeys(s *store.Store) func() float64 {
	var keys atomic.Int64
	recount := rate.Sometimes{Interval: 5 * time.Second}
	return func() float64 {
		recount.Do(func() {
			view := s.Backend.Pin()
			defer view.Release()
			if all, err := state.Query(context.Background(), view, state.Server, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true}); err == nil {
				keys.Store(all.(*pb.RangeResponse).Count)
			}
		})
		return float64(keys.Load())
	}
}
