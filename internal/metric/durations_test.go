package metric

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestDurationsReadLikeTheLibrarysHistogram(t *testing.T) {
	ours, theirs := prometheus.NewPedanticRegistry(), prometheus.NewRegistry()
	got := In(ours).Durations("wait_seconds", "Waits.", 0.25, 4, "kind").NewSeries("a")
	want := In(theirs).Histograms("wait_seconds", "Waits.", 0.25, 4, "kind").WithLabelValues("a")
	for eighths := range 20 {
		took, times := time.Duration(eighths)*time.Second/8, 1+eighths%3
		got.Observe(took, uint64(times))
		for range times {
			want.Observe(took.Seconds())
		}
	}
	var texts [2]string
	for i, registry := range []*prometheus.Registry{ours, theirs} {
		families, err := registry.Gather()
		if err != nil || testutil.CollectAndCount(registry) != 1 {
			t.Fatal(families, err)
		}
		families[0].Metric[0].Histogram.CreatedTimestamp = nil
		texts[i] = families[0].String()
	}
	if texts[0] != texts[1] {
		t.Errorf("got\n%s\nwant\n%s", texts[0], texts[1])
	}
}
