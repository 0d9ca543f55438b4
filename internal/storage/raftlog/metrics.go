package raftlog

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/metric"
)

// metrics carry etcd's names, so that existing dashboards and alerts work.
type metrics struct {
	syncSeconds  prometheus.Histogram
	writtenBytes prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	declare := metric.In(registry)
	return &metrics{
		// The buckets are etcd's, and three below 1 ms.
		syncSeconds:  declare.Histogram("etcd_disk_wal_fsync_duration_seconds", "Time taken to sync one batch of the raft log.", 0.000125, 17),
		writtenBytes: declare.Counter("etcd_disk_wal_write_bytes_total", "Bytes of batches written to the raft log."),
	}
}
