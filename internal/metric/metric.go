// Package metric declares Prometheus metrics, each in one line.
package metric

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A Factory registers what it makes, and panics if a name is taken.
type Factory struct {
	auto     promauto.Factory
	registry prometheus.Registerer
}

// In returns a Factory for this registry.
func In(registry prometheus.Registerer) Factory { return Factory{promauto.With(registry), registry} }

// Counter declares a count that only grows.
func (f Factory) Counter(name, help string) prometheus.Counter {
	return f.auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

// Counters declares a counter for each combination of the labels' values.
func (f Factory) Counters(name, help string, labels ...string) *prometheus.CounterVec {
	return f.auto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
}

// CounterFunc declares a counter that is read at each scrape.
func (f Factory) CounterFunc(name, help string, read func() float64) {
	f.auto.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, read)
}

// Gauge declares a level.
func (f Factory) Gauge(name, help string) prometheus.Gauge {
	return f.auto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

// GaugeFunc declares a gauge that is read at each scrape.
func (f Factory) GaugeFunc(name, help string, read func() float64) {
	f.auto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
}

// Histogram declares a histogram whose bounds start at least, and double from each bucket to the next.
func (f Factory) Histogram(name, help string, least float64, buckets int) prometheus.Histogram {
	return f.auto.NewHistogram(doubling(name, help, least, buckets))
}

// Histograms declares such a histogram for each combination of the labels' values.
func (f Factory) Histograms(name, help string, least float64, buckets int, labels ...string) *prometheus.HistogramVec {
	return f.auto.NewHistogramVec(doubling(name, help, least, buckets), labels)
}

func doubling(name, help string, least float64, buckets int) prometheus.HistogramOpts {
	return prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(least, 2, buckets)}
}

// Flag returns the value of a gauge that says yes or no.
func Flag(on bool) float64 {
	if on {
		return 1
	}
	return 0
}
