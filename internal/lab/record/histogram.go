package record

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// precisionBits splits each doubling into 32 buckets, so a quantile is at most
// 3.2% too high, and never too low.
const precisionBits = 5

// Histogram counts durations. It stores only the span of buckets in use, so a
// long run can keep one for every slot. The zero value is empty.
type Histogram struct {
	Count  int           `json:"count"`
	Max    time.Duration `json:"max_ns,omitempty"`
	First  int           `json:"first_bucket,omitempty"`
	Counts []uint32      `json:"buckets,omitempty"`
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	h.addTo(bucketOf(d), 1)
	h.Max = max(h.Max, d)
}

// Merge counts everything in another histogram.
func (h *Histogram) Merge(other Histogram) {
	for i, count := range other.Counts {
		h.addTo(other.First+i, count)
	}
	h.Max = max(h.Max, other.Max)
}

// Quantile is the duration that the fraction q of the counts do not exceed.
func (h Histogram) Quantile(q float64) time.Duration {
	rank := int(math.Ceil(q * float64(h.Count)))
	for i, count := range h.Counts {
		if rank -= int(count); rank <= 0 {
			return min(upperBound(h.First+i), h.Max)
		}
	}
	return h.Max
}

func (h *Histogram) addTo(bucket int, count uint32) {
	if len(h.Counts) == 0 {
		h.First = bucket
	}
	if bucket < h.First {
		h.Counts = slices.Concat(make([]uint32, h.First-bucket), h.Counts)
		h.First = bucket
	}
	if missing := bucket - h.First + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]uint32, missing)...)
	}
	h.Counts[bucket-h.First] += count
	h.Count += int(count)
}

func bucketOf(d time.Duration) int {
	micros := uint64(max(d.Microseconds(), 0))
	shift := max(bits.Len64(micros)-precisionBits-1, 0)
	return shift<<precisionBits + int(micros>>shift)
}

func upperBound(bucket int) time.Duration {
	shift := max(bucket>>precisionBits-1, 0)
	return time.Duration(bucket-shift<<precisionBits+1) << shift * time.Microsecond
}
