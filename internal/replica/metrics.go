package replica

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// declareMetrics declares those that belong to no one part.
func (r *Replica) declareMetrics() {
	declare := metric.In(r.config.Metrics)
	declare.GaugeFunc("etcd_server_has_leader", "1 while this replica knows of a leader.", func() float64 { return metric.Flag(r.Verdict().HasLeader) })
	declare.GaugeFunc("etcd_server_proposals_applied_total", "The applied index.", func() float64 { return float64(r.store.Applier.Applied()) })
	declare.GaugeFunc("swapline_log_first_index", "The oldest entry that this replica can send to a peer.", func() float64 { return float64(r.store.FirstIndex()) })
	declare.GaugeFunc("swapline_log_bytes", "Bytes of the entries that the log keeps.", func() float64 { return float64(r.store.LogSize()) })
	declare.GaugeFunc("etcd_debugging_mvcc_keys_total", "Keys that exist, as of a few seconds ago, or before the large write that is running.", keyCounter(r.store.Backend))
	declare.GaugeFunc("swapline_kept_directories", "Directories under kept/, which only an operator may delete.",
		func() float64 { return float64(len(r.store.Dir.Kept())) })
	declare.GaugeFunc("swapline_job_running", "1 while a large write is being applied in steps, and other writes of keys wait.",
		func() float64 { return metric.Flag(r.writes.Job() != 0) })
	declare.GaugeFunc("swapline_network_congested", "1 while most voters report that their read rounds are late.",
		func() float64 { return metric.Flag(r.congestion.Congested()) })
}

// keyCounter keeps its answer for a while, and through a job, when a count would have to visit keys.
func keyCounter(h *backend.Handle) func() float64 {
	var keys, due atomic.Int64
	start := time.Now()
	return func() float64 {
		if now := time.Since(start); int64(now) >= due.Load() {
			due.Store(int64(now + keyCountAge))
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
