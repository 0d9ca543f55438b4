package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// DiskSample is the disk work done up to one time.
type DiskSample struct {
	At time.Duration `json:"at_ns"`
	testbed.DiskUse
}

func (r *run) sampleDisk(ctx context.Context, read func(context.Context) (testbed.DiskUse, error), samples *[]DiskSample) {
	for at := time.Duration(0); r.sleepUntil(ctx, at) == nil; at = r.now().Truncate(scrapeInterval) + scrapeInterval {
		if use, err := read(ctx); err == nil {
			*samples = append(*samples, DiskSample{r.now(), use})
		}
	}
}

// addDisks fills in the stretch's rates of disk work.
func (s *Stretch) addDisks(r *Result) {
	others := slices.DeleteFunc(slices.Clone(r.Replicas), func(t Trace) bool { return t.Victim })
	for _, trace := range r.Replicas {
		if trace.Victim {
			addRates(&s.VictimDisk, trace.Disk, s.Window, 1)
		} else {
			addRates(&s.Disk, trace.Disk, s.Window, 1/float64(len(others)))
		}
	}
	addRates(&s.Device, r.Device, s.Window, 1)
}

func diskSamplesWithin(all []DiskSample, window record.Window) []DiskSample {
	return slices.DeleteFunc(slices.Clone(all), func(s DiskSample) bool { return s.At < window.From || s.At > window.To })
}

func addRates(sum *testbed.DiskUse, all []DiskSample, window record.Window, weight float64) {
	samples := diskSamplesWithin(all, window)
	for i := 1; i < len(samples); i++ {
		sum.AddGrowth(samples[i-1].DiskUse, samples[i].DiskUse, weight/(samples[len(samples)-1].At-samples[0].At).Seconds())
	}
}

func (s Stretch) writeDisks(out io.Writer) {
	replica := func(which string, d testbed.DiskUse) {
		if d == (testbed.DiskUse{}) {
			return
		}
		fmt.Fprintf(out, "  disk work a second, %s: %v of log in %s syncs, %.1f commits of the file", which, testbed.Bytes(d.Logged), Count(d.LogSyncs), d.Commits)
		if d.Written > 0 {
			fmt.Fprintf(out, "; %v written in all, so at most %v for the file; %v read", testbed.Bytes(d.Written), testbed.Bytes(d.Written-d.Logged), testbed.Bytes(d.Read))
		}
		fmt.Fprintln(out)
	}
	replica("a replica", s.Disk)
	replica("the one taken away", s.VictimDisk)
	if d := s.Device; d.Writes > 0 {
		fmt.Fprintf(out, "  disk work a second, the whole device: %s writes of %v, %s reads of %v\n", Count(d.Writes), testbed.Bytes(d.Written), Count(d.Reads), testbed.Bytes(d.Read))
	}
}
