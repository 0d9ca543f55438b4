package status

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// latencyMetric is the histogram of client requests, by method.
const latencyMetric = "grpc_server_handling_seconds"

var writeMethods = []string{"Put", "DeleteRange", "Txn", "ExtendedTxn", "LeaseGrant", "LeaseRevoke"}

// Traffic counts a replica's client requests since it started. The page plots
// the difference between one Traffic and the next.
type Traffic struct {
	Time   time.Time `json:"time"`
	Bounds []float64 `json:"bounds"` // seconds
	// Reads[i] and Writes[i] took at most Bounds[i]. One more element holds the total.
	Reads  []uint64 `json:"reads"`
	Writes []uint64 `json:"writes"`
}

// Measure reads the counts of requests and syncs from the replica's metrics.
func (r *Replica) Measure(metrics prometheus.Gatherer) {
	r.Traffic = &Traffic{Time: time.Now()}
	families, _ := metrics.Gather() // after an error it still returns what it could read
	for _, family := range families {
		for _, series := range family.GetMetric() {
			switch family.GetName() {
			case latencyMetric:
				r.Traffic.add(method(series), series.GetHistogram())
			case syncMetric:
				r.Syncs = syncsIn(series.GetHistogram())
			}
		}
	}
}

func method(series *dto.Metric) string {
	for _, label := range series.GetLabel() {
		if label.GetName() == "grpc_method" {
			return label.GetValue()
		}
	}
	return ""
}

func (t *Traffic) add(method string, histogram *dto.Histogram) {
	buckets := histogram.GetBucket()
	if t.Reads == nil {
		for _, bucket := range buckets {
			t.Bounds = append(t.Bounds, bucket.GetUpperBound())
		}
		t.Reads, t.Writes = make([]uint64, len(buckets)+1), make([]uint64, len(buckets)+1)
	}
	counts := t.Reads
	if slices.Contains(writeMethods, method) {
		counts = t.Writes
	} else if method != "Range" {
		return
	}
	for i, bucket := range buckets {
		counts[i] += bucket.GetCumulativeCount()
	}
	counts[len(buckets)] += histogram.GetSampleCount()
}
