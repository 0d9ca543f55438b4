package status

// A write waits for a majority's logs, so a slow disk is the first thing to look for when writes are slow.

import (
	"fmt"
	"io"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
)

const syncMetric = "etcd_disk_wal_fsync_duration_seconds"

// Syncs counts the syncs of a replica's log.
type Syncs struct {
	Count uint64 `json:"count"`
	// Seconds is what they took together.
	Seconds float64 `json:"seconds"`
	// Within[i] of them took at most Bounds[i] seconds.
	Bounds []float64 `json:"bounds"`
	Within []uint64  `json:"within"`
}

func syncsIn(histogram *dto.Histogram) *Syncs {
	s := &Syncs{Count: histogram.GetSampleCount(), Seconds: histogram.GetSampleSum()}
	for _, bucket := range histogram.GetBucket() {
		s.Bounds = append(s.Bounds, bucket.GetUpperBound())
		s.Within = append(s.Within, bucket.GetCumulativeCount())
	}
	return s
}

// CountSyncsSince leaves out the syncs that an earlier survey had counted. A replica that has restarted keeps its own.
func (c Cluster) CountSyncsSince(earlier Cluster) {
	for _, before := range earlier.Replicas {
		i := slices.IndexFunc(c.Replicas, func(r Replica) bool { return r.ID == before.ID })
		if i >= 0 && c.Replicas[i].Syncs.follows(before.Syncs) {
			c.Replicas[i].Syncs.subtract(before.Syncs)
		}
	}
}

func (s *Syncs) follows(earlier *Syncs) bool {
	atLeast := func(now, before uint64) bool { return now >= before }
	return s != nil && earlier != nil && s.Count >= earlier.Count && slices.EqualFunc(s.Within, earlier.Within, atLeast)
}

func (s *Syncs) subtract(earlier *Syncs) {
	s.Count -= earlier.Count
	s.Seconds -= earlier.Seconds
	for i := range s.Within {
		s.Within[i] -= earlier.Within[i]
	}
}

func (s *Syncs) describe() string {
	if s.Count == 0 {
		return "none"
	}
	duration := func(seconds float64) time.Duration {
		return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
	}
	mean := duration(s.Seconds / float64(s.Count))
	i := slices.IndexFunc(s.Within, func(count uint64) bool { return 100*count >= 99*s.Count })
	if i < 0 || i >= len(s.Bounds) {
		return fmt.Sprintf("%v on average", mean)
	}
	return fmt.Sprintf("%v on average, and 99%% within %v", mean, duration(s.Bounds[i]))
}

// describeSyncs leaves out read replicas, for which no write waits.
func (c Cluster) describeSyncs(w io.Writer) {
	for _, r := range c.Replicas {
		if r.Syncs != nil && r.Role != ReadReplica {
			fmt.Fprintf(w, "Log syncs at %s: %s\n", printable(r.Name), r.Syncs.describe())
		}
	}
}
