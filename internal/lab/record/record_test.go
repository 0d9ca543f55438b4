package record

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestMergedQuantilesAreNeverLowAndBarelyHigh(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Hour)), 1, 200).Draw(t, "samples")
		var halves [2]Histogram
		for i, sample := range samples {
			halves[i%2].Add(time.Duration(sample))
		}
		halves[0].Merge(halves[1])
		slices.Sort(samples)
		q := rapid.Float64Range(0.001, 1).Draw(t, "q")
		exact := time.Duration(samples[int(math.Ceil(q*float64(len(samples))))-1])
		if got := halves[0].Quantile(q); got < exact || got > exact+exact/32+time.Microsecond {
			t.Fatalf("quantile %v is %v, exactly %v", q, got, exact)
		}
	})
}

func TestRequestsCountWhereTheyWereDue(t *testing.T) {
	r := New()
	r.Start = time.Now()
	observe := func(due, took time.Duration, err error) {
		r.Observe(Read, r.Start.Add(due), r.Start.Add(due+took), err)
	}
	observe(-time.Second, 5*time.Second, nil) // before the run
	observe(0, 3*time.Second, nil)            // ends in the window, but was due before it
	observe(2*time.Second, LateAfter, nil)
	observe(2*time.Second, LateAfter+1, nil)
	observe(3*time.Second, time.Millisecond, errors.New("refused"))

	whole := New()
	whole.Merge(r)
	whole.Merge(r)
	window := Window{From: 2 * time.Second, To: 4 * time.Second}
	if sum := whole.Sum(window, Read); sum.Count != 6 || sum.Late != 4 || sum.Failed != 2 || sum.FirstDone != 2*time.Second+LateAfter {
		t.Errorf("the window sums to %+v", sum)
	}
	if worst := whole.WorstSecond(window, Read, 0.99); worst != LateAfter+1 {
		t.Errorf("the worst second is %v", worst)
	}
	if checked := whole.Checked(); checked != 6 {
		t.Errorf("%d answers count as checked, want 6", checked)
	}
}
