package metric

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Durations is like [Factory.Histograms], but takes many equal observations at the cost of one.
type Durations struct {
	desc   *prometheus.Desc
	bounds []float64

	mu     sync.Mutex
	series []*DurationSeries
}

// A DurationSeries is the histogram for one combination of the labels' values.
type DurationSeries struct {
	labels []string
	bounds []float64
	counts []atomic.Uint64 // the last is past every bound
	micros atomic.Uint64
}

// Durations declares them, with bounds in seconds.
func (f Factory) Durations(name, help string, least float64, buckets int, labels ...string) *Durations {
	d := &Durations{desc: prometheus.NewDesc(name, help, labels, nil), bounds: doubling(name, help, least, buckets).Buckets}
	if f.registry != nil {
		f.registry.MustRegister(d)
	}
	return d
}

// NewSeries must be called at most once for these values.
func (d *Durations) NewSeries(labels ...string) *DurationSeries {
	s := &DurationSeries{labels: labels, bounds: d.bounds, counts: make([]atomic.Uint64, len(d.bounds)+1)}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.series = append(d.series, s)
	return s
}

// Observe counts a duration so many times.
func (s *DurationSeries) Observe(took time.Duration, times uint64) {
	bucket, _ := slices.BinarySearch(s.bounds, took.Seconds())
	s.counts[bucket].Add(times)
	s.micros.Add(times * uint64(took.Microseconds()))
}

// Describe implements [prometheus.Collector].
func (d *Durations) Describe(to chan<- *prometheus.Desc) { to <- d.desc }

// Collect implements [prometheus.Collector].
func (d *Durations) Collect(to chan<- prometheus.Metric) {
	d.mu.Lock()
	series := d.series
	d.mu.Unlock()
	for _, s := range series {
		buckets, count := map[float64]uint64{}, uint64(0)
		for i := range s.counts {
			if count += s.counts[i].Load(); i < len(s.bounds) {
				buckets[s.bounds[i]] = count
			}
		}
		to <- prometheus.MustNewConstHistogram(d.desc, count, float64(s.micros.Load())/1e6, buckets, s.labels...)
	}
}
