package raftlog

import (
	"github.com/prometheus/client_golang/prometheus"
)

// metrics carry etcd's names, so that existing dashboards and alerts work.
type metrics struct {
	registry     prometheus.Registerer
	syncSeconds  prometheus.Histogram
	writtenBytes prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	m := &metrics{
		registry: registry,
		syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "etcd_disk_wal_fsync_duration_seconds",
			Help:    "Time taken to sync one batch of the raft log.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17), // etcd's, and three below 1 ms
		}),
		writtenBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "etcd_disk_wal_write_bytes_total",
			Help: "Bytes of batches written to the raft log.",
		}),
	}
	registry.MustRegister(m.syncSeconds, m.writtenBytes)
	return m
}

func (m *metrics) unregister() {
	m.registry.Unregister(m.syncSeconds)
	m.registry.Unregister(m.writtenBytes)
}
