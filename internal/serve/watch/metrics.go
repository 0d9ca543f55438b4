package watch

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/metric"
)

type metrics struct {
	streams, watchers                          prometheus.Gauge
	events, passes, compacted, moved, borrowed prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, queuedBytes, behind *atomic.Int64) metrics {
	declare := metric.In(registry)
	declare.GaugeFunc("swapline_watch_queued_bytes", "Bytes of events waiting to be sent, each counted once.",
		func() float64 { return float64(queuedBytes.Load()) })
	declare.GaugeFunc("swapline_watchers_behind", "Watchers that are reading history from the file, or waiting for their client.",
		func() float64 { return float64(behind.Load()) })
	return metrics{
		streams:   declare.Gauge("swapline_watch_streams", "Open watch streams."),
		watchers:  declare.Gauge("swapline_watchers", "Watchers on all streams."),
		events:    declare.Counter("swapline_watch_events_total", "Events queued for watchers."),
		passes:    declare.Counter("swapline_watch_history_passes_total", "Passes over history for watchers that were behind."),
		borrowed:  declare.Counter("swapline_watch_events_fed_total", "Events fetched from a peer while this replica's file was behind."),
		moved:     declare.Counter("swapline_watch_streams_moved_total", "Watch streams ended because this replica was cut off or stopping."),
		compacted: declare.Counter("swapline_watchers_compacted_total", "Watchers cancelled because their next revision was compacted."),
	}
}
