// Package plot draws benchmark results side by side, on shared axes. The
// output needs no script, font or other file.
package plot

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	blue   = "#0969da"
	orange = "#e16f24"
	grey   = "#8c959f"
	// headingHeight is the room above a column for its name and figures.
	headingHeight = 70
	// mostPoints bounds a line, however long the run.
	mostPoints = 400
)

//go:embed page.html
var pageSource string

// SVG plots read latency and memory, a column for each result.
func SVG(results []*bench.Result) []byte { return figure(results, readChart, memoryChart) }

// Page is an HTML page with more plots than SVG, and each result's report.
func Page(results []*bench.Result) ([]byte, error) {
	page, err := template.New("page").Parse(pageSource)
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	err = page.Execute(&out, struct {
		Figure  template.HTML // every text in it has been escaped
		Results []*bench.Result
	}{template.HTML(figure(results, readChart, writeChart, memoryChart, fileChart)), results})
	return out.Bytes(), err
}

func figure(results []*bench.Result, rows ...func(*bench.Result) chart) []byte {
	var c canvas
	width, height := len(results)*chartWidth, headingHeight+len(rows)*chartHeight
	c.add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" font-family="Helvetica, Arial, sans-serif" font-size="11" fill="#1f2328">`, width, height)
	c.add(`<rect width="%d" height="%d" fill="#fff"/>`, width, height)
	for i, r := range results {
		heading(&c, r, float64(i*chartWidth+marginLeft))
	}
	for row, makeChart := range rows {
		charts := make([]chart, len(results))
		for i, r := range results {
			charts[i] = withTimeline(makeChart(r), r)
		}
		shareAxes(charts)
		for i, ch := range charts {
			ch.draw(&c, i*chartWidth, headingHeight+row*chartHeight)
		}
	}
	c.add(`</svg>`)
	return []byte(c.String())
}

func heading(c *canvas, r *bench.Result, left float64) {
	s := r.Summary
	c.text(left, 26, `font-size="18" font-weight="700"`, r.Name)
	c.text(left, 44, `fill="#57606a"`, fmt.Sprintf("%s, %v file", r.Load.Describe(), r.File()))
	figures := fmt.Sprintf("%.3f late-read seconds, longest wait %s", s.LateReadSeconds, bench.Short(cmp.Or(s.During.Latency[record.Wait].Max, s.Steady.Latency[record.Wait].Max)))
	if s.CatchUp > 0 {
		figures += ", caught up in " + bench.Short(s.CatchUp)
	}
	if r.Broken != "" {
		figures = "the run broke off after " + bench.Short(r.Timeline.End)
	}
	c.text(left, 60, `font-weight="600"`, figures)
}

func shareAxes(charts []chart) {
	x, y := charts[0].x, charts[0].y
	for _, ch := range charts {
		x.low, x.high = min(x.low, ch.x.low), max(x.high, ch.x.high)
		for _, l := range ch.lines {
			for _, p := range l.points {
				y.high = max(y.high, 1.15*p.y)
			}
		}
	}
	for i := range charts {
		charts[i].x, charts[i].y = x, y
	}
}

// since is a time of the run in seconds from its turning point: the replica's
// return, or else the fault.
func since(r *bench.Result, at time.Duration) float64 {
	return (at - cmp.Or(r.Timeline.Returned, r.Timeline.Away)).Seconds()
}

func withTimeline(ch chart, r *bench.Result) chart {
	t := r.Timeline
	ch.x = axis{low: since(r, t.Steady.From), high: since(r, max(t.End, t.Steady.From+time.Second)), label: func(s float64) string { return fmt.Sprintf("%.4g", s) }}
	switch {
	case t.Returned > 0:
		ch.xTitle = "seconds from the replica's return"
		ch.bands = []band{
			{"away", "#eff2f5", since(r, t.Away), 0},
			{"catching up", "#fff4c2", 0, since(r, cmp.Or(t.CaughtUp, t.End))},
		}
	case t.Away > 0:
		ch.xTitle = "seconds from the fault"
	default:
		ch.xTitle = "seconds"
	}
	return ch
}

func latencyAxis() axis {
	return axis{low: 0.0002, high: 2, logarithmic: true, label: func(s float64) string {
		if s < 1 {
			return fmt.Sprintf("%.3g ms", s*1000)
		}
		return fmt.Sprintf("%.3g s", s)
	}}
}

func memoryAxis() axis {
	return axis{high: 1e6, label: func(size float64) string { return testbed.Bytes(size).String() }}
}

func readChart(r *bench.Result) chart {
	return chart{title: "Linearizable reads, all replicas", y: latencyAxis(), limit: 0.5, limitName: "500 ms", lines: []line{
		{"slowest", orange, quantiles(r, record.Read, 1)},
		{"p99", blue, quantiles(r, record.Read, 0.99)},
		{"median", grey, quantiles(r, record.Read, 0.5)},
	}}
}

func writeChart(r *bench.Result) chart {
	return chart{title: "Writes and watches, p99", y: latencyAxis(), lines: []line{
		{"watch delay", orange, quantiles(r, record.Event, 0.99)},
		{"write", blue, quantiles(r, record.Write, 0.99)},
		{"load generator lag", grey, quantiles(r, record.Lag, 0.99)},
	}}
}

func memoryChart(r *bench.Result) chart {
	return usageChart(r, "Anonymous memory", func(u testbed.Usage) testbed.Bytes { return u.Anonymous })
}

func fileChart(r *bench.Result) chart {
	return usageChart(r, "File-backed memory", func(u testbed.Usage) testbed.Bytes { return u.FileBacked })
}

// usageChart shows the leader and the victim or, if they are not known, the
// first replica.
func usageChart(r *bench.Result, title string, pick func(testbed.Usage) testbed.Bytes) chart {
	ch := chart{title: title, y: memoryAxis()}
	for i, trace := range r.Replicas {
		var l line
		switch {
		case trace.Victim:
			l = line{name: "the replica taken away", colour: blue}
		case trace.Leader:
			l = line{name: "the leader", colour: grey}
		case i == 0 && (r.Fault == bench.NoFault || r.Fault == bench.Reconnect):
			l = line{name: trace.Name, colour: blue}
		default:
			continue
		}
		for n, sample := range trace.Samples {
			if sample.At >= r.Timeline.Steady.From && n%(len(trace.Samples)/mostPoints+1) == 0 {
				l.points = append(l.points, point{since(r, sample.At), float64(pick(sample.Usage))})
			}
		}
		ch.lines = append(ch.lines, l)
	}
	return ch
}

func quantiles(r *bench.Result, kind record.Kind, q float64) (points []point) {
	step := record.SlotLength * (r.Timeline.End/record.SlotLength/mostPoints + 1)
	for at := r.Timeline.Steady.From.Truncate(step); at+step <= r.Timeline.End; at += step {
		if sum := r.Record.Sum(record.Window{From: at, To: at + step}, kind); sum.Count > 0 {
			points = append(points, point{since(r, at+step/2), sum.Quantile(q).Seconds()})
		}
	}
	return points
}
