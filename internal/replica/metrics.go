package replica

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/metric"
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
