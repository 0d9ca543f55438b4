package bench

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

func TestALongRunShowsItsDrift(t *testing.T) {
	r := &Result{Record: record.New(), Replicas: make([]Trace, 2)}
	r.Record.Start = time.Now()
	for second := range 150 {
		at, size, trace := time.Duration(second)*time.Second+time.Second/2, testbed.Bytes(second), &r.Replicas[1]
		due := r.Record.Start.Add(at)
		r.Record.Observe(record.Read, due, due.Add(time.Duration(second)*time.Millisecond), nil)
		trace.Samples = append(trace.Samples, Sample{at, testbed.Usage{Anonymous: size}})
		trace.Disk = append(trace.Disk, DiskSample{at, testbed.DiskUse{FileSize: 2 * size, LogSize: 3 * size}})
	}
	if r.Timeline.Steady.To = 20 * time.Second; trend(r) != nil {
		t.Error("a short run has a trend")
	}
	r.Timeline.Steady.To = 150 * time.Second
	periods := trend(r)
	if len(periods) != trendPeriods {
		t.Fatalf("%d periods", len(periods))
	}
	for i, p := range periods {
		last := testbed.Bytes(10*i + 9)
		if p.Memory.Anonymous != last || p.File != 2*last || p.Log != 3*last || p.Latency[record.Read].Max != time.Duration(last)*time.Millisecond {
			t.Errorf("period %d is %+v", i, p)
		}
	}
}
