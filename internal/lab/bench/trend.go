package bench

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// A steady stretch of shortestTrend or more is also reported in trendPeriods parts, which shows any drift.
const shortestTrend, trendPeriods = time.Minute, 15

// Period is the figures of one part of the steady stretch. Its sizes are the highest of any one replica.
type Period struct {
	Stretch
	File testbed.Bytes `json:"file"`
	Log  testbed.Bytes `json:"log"`
}

// trendWindows has the steady stretch of each round, or else the parts of the only one.
func trendWindows(r *Result) (windows []record.Window) {
	steady := r.Timeline.Steady
	if len(r.Earlier) > 0 {
		for _, t := range r.Earlier {
			windows = append(windows, t.Steady)
		}
		return append(windows, steady)
	}
	if steady.Length() < shortestTrend {
		return nil
	}
	length := steady.Length() / trendPeriods
	for i := range time.Duration(trendPeriods) {
		windows = append(windows, record.Window{From: steady.From + i*length, To: steady.From + (i+1)*length})
	}
	return windows
}

func trend(r *Result) (periods []Period) {
	for _, window := range trendWindows(r) {
		p := Period{Stretch: stretch(r, window)}
		for _, trace := range r.Replicas {
			for _, sample := range diskSamplesWithin(trace.Disk, p.Window) {
				p.File, p.Log = max(p.File, sample.FileSize), max(p.Log, sample.LogSize)
			}
		}
		periods = append(periods, p)
	}
	return periods
}

func writeTrend(out io.Writer, periods []Period) {
	if len(periods) == 0 {
		return
	}
	fmt.Fprintln(out, "\nSteady traffic, part by part")
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "until\tread p99\tlongest\twrite p99\twatch p99\tcores\tmemory\tfile\tlog\t\n")
	for _, p := range periods {
		reads := p.Latency[record.Read]
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%.1f\t%v\t%v\t%v\t\n", Short(p.Window.To), Short(reads.P99), Short(reads.Max),
			Short(p.Latency[record.Write].P99), Short(p.Latency[record.Event].P99), p.Cores, p.Memory.Anonymous, p.File, p.Log)
	}
	_ = table.Flush() // into a strings.Builder
}
