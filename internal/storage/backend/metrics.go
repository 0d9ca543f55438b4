package backend

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/metric"
)

type metrics struct {
	installs       prometheus.Counter
	publishSeconds prometheus.Histogram
	commitSeconds  prometheus.Histogram
	defragSeconds  prometheus.Histogram
}

// newMetrics uses etcd's names for what etcd's dashboards and alerts read.
func newMetrics(registerer prometheus.Registerer, h *Handle) *metrics {
	declare := metric.In(registerer)
	gauge := func(name, help string, read func() int64) {
		declare.GaugeFunc(name, help,
			func() float64 { return float64(read()) })
	}
	gauge("etcd_mvcc_db_total_size_in_bytes", "Size of the live storage file.",
		func() int64 { size, _ := h.Size(); return size })
	gauge("etcd_mvcc_db_total_size_in_use_in_bytes", "Bytes of the live storage file that are neither free nor dead.",
		func() int64 { _, inUse := h.Size(); return inUse })
	gauge("etcd_server_quota_backend_bytes", "Limit on the bytes in use.",
		func() int64 { return h.opts.Quota })
	gauge("swapline_backend_overlay_bytes", "Memory held by changes that are not in the file yet.",
		func() int64 { v := h.view.Load(); return int64(v.upper.bytes + v.lower.bytes) })
	gauge("swapline_backend_unsent_bytes", "Bytes of the live storage file that wait in memory for a busy disk.",
		func() int64 { unsent, _ := h.view.Load().generation.file.device.backlog.size(); return unsent })
	gauge("swapline_backend_garbage_bytes", "Bytes of the live storage file in dead records that have yet to be cleaned.",
		func() int64 { return h.view.Load().base.usage.Garbage })
	gauge("swapline_backend_cache_bytes", "Memory held by pages of the index and tables of extents.", h.cache.Size)
	gauge("swapline_backend_open_generations", "Open storage files: live, staged, or retired and still read.",
		func() int64 { return int64(h.openFiles()) })
	return &metrics{
		installs:       declare.Counter("swapline_snapshot_installs_total", "Snapshots that replaced the live file."),
		publishSeconds: declare.Histogram("swapline_snapshot_publish_duration_seconds", "Time that the applier spent on a swap.", 10e-6, 14),
		commitSeconds:  declare.Histogram("etcd_disk_backend_commit_duration_seconds", "Time to write and sync one flush.", 0.001, 14),
		defragSeconds:  declare.Histogram("etcd_disk_backend_defrag_duration_seconds", "Time to defragment the file, online.", 0.1, 14),
	}
}

func (h *Handle) openFiles() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.files)
}
