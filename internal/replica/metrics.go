package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	readRounds, refusedReads, forwardedReads, forwardedWrites prometheus.Counter
	audits, disputedAudits                                    prometheus.Counter
}

func newMetrics(r *Replica) metrics {
	with := promauto.With(r.config.Metrics)
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge("etcd_server_has_leader", "1 while this replica knows of a leader.", func() float64 {
		if r.HasLeader() {
			return 1
		}
		return 0
	})
	gauge("etcd_server_proposals_applied_total", "The applied index.", func() float64 { return float64(r.store.Applier.Applied()) })
	gauge("swapline_log_first_index", "The oldest entry that this replica can send to a peer.", func() float64 { return float64(r.store.FirstIndex()) })

	forwarded := with.NewCounterVec(prometheus.CounterOpts{
		Name: "swapline_forwarded_requests_total", Help: "Requests that this replica passed to another.",
	}, []string{"kind"})
	return metrics{
		readRounds:      with.NewCounter(prometheus.CounterOpts{Name: "swapline_read_rounds_total", Help: "Read indexes asked for."}),
		refusedReads:    with.NewCounter(prometheus.CounterOpts{Name: "swapline_refused_reads_total", Help: "Linearizable reads refused for want of a leader or of a replica that is up to date."}),
		audits:          with.NewCounter(prometheus.CounterOpts{Name: "swapline_audits_total", Help: "Hashes of the whole state on which a majority has agreed."}),
		disputedAudits:  with.NewCounter(prometheus.CounterOpts{Name: "swapline_audit_mismatches_total", Help: "Members seen with a hash that differs from the majority's."}),
		forwardedReads:  forwarded.WithLabelValues("read"),
		forwardedWrites: forwarded.WithLabelValues("write"),
	}
}
