package watch

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	streams, watchers, behind             prometheus.Gauge
	events, passes, compacted, moved, fed prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, queuedBytes *atomic.Int64) metrics {
	factory := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "swapline_watch_queued_bytes", Help: "Bytes of events waiting to be sent, counted once for each watcher.",
	}, func() float64 { return float64(queuedBytes.Load()) })
	return metrics{
		streams:   gauge("swapline_watch_streams", "Open watch streams."),
		watchers:  gauge("swapline_watchers", "Watchers on all streams."),
		behind:    gauge("swapline_watchers_behind", "Watchers that are reading history from the file, or waiting for their client."),
		events:    counter("swapline_watch_events_total", "Events queued for watchers."),
		passes:    counter("swapline_watch_history_passes_total", "Passes over history for watchers that were behind."),
		fed:       counter("swapline_watch_events_fed_total", "Events fetched from a peer while this replica's file was behind."),
		moved:     counter("swapline_watch_streams_moved_total", "Watch streams ended because this replica was cut off or stopping."),
		compacted: counter("swapline_watchers_compacted_total", "Watchers cancelled because their next revision was compacted."),
	}
}
