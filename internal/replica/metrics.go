package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

type metrics struct {
	forwardedReads, forwardedWrites     prometheus.Counter
	throttledWrites, shortcuts, relayed prometheus.Counter
}

func newMetrics(r *Replica) metrics {
	declare := metric.In(r.config.Metrics)
	declare.GaugeFunc("etcd_server_has_leader", "1 while this replica knows of a leader.", func() float64 { return metric.Flag(r.Verdict().HasLeader) })
	declare.GaugeFunc("etcd_server_proposals_applied_total", "The applied index.", func() float64 { return float64(r.store.Applier.Applied()) })
	declare.GaugeFunc("swapline_log_first_index", "The oldest entry that this replica can send to a peer.", func() float64 { return float64(r.store.FirstIndex()) })
	declare.GaugeFunc("swapline_log_bytes", "Bytes of the entries that the log keeps.", func() float64 { return float64(r.store.LogSize()) })
	declare.GaugeFunc("etcd_debugging_mvcc_keys_total", "Keys that exist, as of a few seconds ago, or before the large write that is running.", keyCounter(r.store.Backend))

	forwarded := declare.Counters("swapline_forwarded_requests_total", "Requests that this replica passed to another.", "kind")
	declare.GaugeFunc("swapline_network_congested", "1 while most voters report that their read rounds are late.",
		func() float64 { return metric.Flag(r.congested(health.LateRounds)) })
	declare.GaugeFunc("swapline_lease_slowdown", "How many times slower than real time leases age, since renewals are late.",
		func() float64 { return float64(renewals{r}.slowdown()) })
	return metrics{
		shortcuts:       declare.Counter("swapline_read_round_shortcuts_total", "Read indexes that came straight from the voter above the upstream."),
		relayed:         declare.Counter("swapline_relayed_calls_total", "Calls for the leader that were sent through a peer, since the straight way seemed broken."),
		throttledWrites: declare.Counter("swapline_throttled_writes_total", "Writes refused so that reads would not queue for a processor or the network."),
		forwardedReads:  forwarded.WithLabelValues("read"),
		forwardedWrites: forwarded.WithLabelValues("write"),
	}
}

// keyCounter keeps its answer for a while, since the status page gathers all metrics several times a
// second. It also keeps it through a job, when a count would have to visit keys.
func keyCounter(h *backend.Handle) func() float64 {
	const kept = 5 * time.Second
	var keys, due atomic.Int64
	start := time.Now()
	return func() float64 {
		if now := time.Since(start); int64(now) >= due.Load() {
			due.Store(int64(now + kept))
			view := h.Pin()
			defer view.Release()
			if job, err := state.JobIn(view); job != 0 || err != nil {
				return float64(keys.Load())
			}
			if all, err := state.Query(context.Background(), view, state.Server, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true}); err == nil {
				keys.Store(all.(*pb.RangeResponse).Count)
			}
		}
		return float64(keys.Load())
	}
}
