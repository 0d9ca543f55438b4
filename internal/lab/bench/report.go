package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// Report is the result as plain text, which ends with the verdict and Line.
func (r *Result) Report() string {
	out := &strings.Builder{}
	r.writeSetting(out)
	writeStretch(out, "Steady", r.Summary.Steady)
	writeTrend(out, r.Summary.Trend)
	if r.Summary.During.Window.Length() > 0 {
		title := "From the fault on"
		if r.Fault.Swaps() {
			title = "From the replica's return on"
		}
		writeStretch(out, title, r.Summary.During)
	}
	r.writeTrouble(out)
	r.writeVerdict(out)
	fmt.Fprintln(out, r.Line())
	return out.String()
}

// Describe says in one line what the load was.
func (l Load) Describe() string {
	pace := l.pace()
	return fmt.Sprintf("%s connections, %s reads/s, %s writes/s", Count(l.connections()), Count(pace.Reads), Count(pace.Writes))
}

// File is the size of the largest replica's file.
func (r *Result) File() (size testbed.Bytes) {
	for _, trace := range r.Replicas {
		size = max(size, trace.File)
	}
	return size
}

func (r *Result) writeSetting(out io.Writer) {
	l, s := r.Load, r.Setup
	fmt.Fprintf(out, "%s: %s, %s keep-alives/s (%s client, seed %d)\n", r.Name, l.Describe(), Count(l.keepAlives()), l.Client, l.Seed)
	if note := r.Staging.describe(); note != "" {
		fmt.Fprintln(out, note)
	}
	l.writeClients(out)
	if r.Copies > 1 {
		fmt.Fprintf(out, "This is copy %d of %d; 'swapline bench merge' gives the figures of the whole load.\n", r.Copy, r.Copies)
	}
	fmt.Fprintf(out, "%d replicas, %s keys, a %v file; fault: %s; TLS: %t; auth: %t; %d cores here", len(r.Replicas), Count(l.dataset().Keys()), r.File(), r.Fault, s.TLS, s.Auth, s.Cores)
	if s.ServerCores > 0 {
		fmt.Fprintf(out, ", %d for the replicas", s.ServerCores)
	}
	fmt.Fprintf(out, "; %d workers kept %.1f busy\n", s.Workers, r.Record.GeneratorCores)
	r.writeConditions(out)
	if s.Load > 0 || s.Prepared == "" {
		fmt.Fprintf(out, "Loaded in %s", Short(s.Load))
	} else {
		fmt.Fprintf(out, "Restored from %s", s.Prepared)
	}
	if aged := s.Ageing; aged.Took > 0 {
		fmt.Fprintf(out, ", aged by %.1f times the data in %s (size settled: %t)", aged.Times, Short(aged.Took), aged.Settled)
	}
	if s.Restart > 0 {
		fmt.Fprintf(out, ", all restarted in %s", Short(s.Restart))
	}
	fmt.Fprintf(out, ", fleet connected in %s; %d compactions under load\n", Short(s.Join), r.Compactions)
}

func (r *Result) writeConditions(out io.Writer) {
	s := r.Setup
	fmt.Fprintf(out, "Values: %s; history: %s", cmp.Or(r.Load.Values, dataset.Unrelated), r.Load.describeHistory())
	if s.CertifiedUsers > 0 {
		fmt.Fprintf(out, "; %s users with certificates", Count(s.CertifiedUsers))
	}
	if s.Link > 0 {
		fmt.Fprintf(out, "; links of %g Gbit/s", s.Link)
	}
	if s.RoundTrip > 0 {
		fmt.Fprintf(out, "; %v between zones", s.RoundTrip)
	}
	if late := r.Relay.Late; late.Count > 0 {
		fmt.Fprintf(out, "\nThe relay took %.2f of the replicas' cores for %s packets, and was %s late at p99",
			r.Relay.Cores, Count(late.Count), Short(late.Quantile(0.99)))
	}
	fmt.Fprintln(out)
}

// writeClients says what was played in place of clients like etcd's.
func (l Load) writeClients(out io.Writer) {
	if l.isCopy() && l.RealOneIn > 0 {
		fmt.Fprintf(out, "Each worker's first client and one in %d after it are package client. "+
			"The others are lean copies of it.\n", l.RealOneIn)
	} else if l.isCopy() {
		fmt.Fprintln(out, "All clients are lean copies of package client.")
	}
	if l.Cached > 0 {
		fmt.Fprintf(out, "Clients answer %.0f%% of the reads from their own copies, which is not linearizable. "+
			"Only %s reads/s reach the store.\n", 100*l.Cached, Count(l.pace().Reads*(1-l.Cached)))
	}
	if l.roams() && l.Relist == 0 {
		fmt.Fprintln(out, "They leave a replica that is away by themselves, and no crowd meets it on its return.")
	}
}

func (l Load) describeHistory() string {
	if l.CompactEvery <= 0 {
		return "all"
	}
	return fmt.Sprintf("%.0f s", l.history().Seconds())
}

func writeStretch(out io.Writer, title string, s Stretch) {
	length := s.Window.Length()
	fmt.Fprintf(out, "\n%s (%s)\n", title, Short(length))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\tcount\tp50\tp99\tp99.9\tmax\tfailed\t\n")
	for _, kind := range record.Kinds {
		if l, ok := s.Latency[kind]; ok {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t\n", kind, Count(l.Count), Short(l.P50), Short(l.P99), Short(l.P999), Short(l.Max), l.Failed)
		}
	}
	_ = table.Flush() // into a strings.Builder
	fmt.Fprintf(out, "  %s requests/s answered", Count(float64(s.Requests)/max(length, record.SlotLength).Seconds()))
	if s.Cores > 0 {
		fmt.Fprintf(out, "; the replicas keep %.1f cores busy", s.Cores)
	}
	if s.CPUPerRequest > 0 {
		fmt.Fprintf(out, ", %d µs a request", s.CPUPerRequest.Microseconds())
	}
	if fmt.Fprintln(out); s.Memory.Anonymous > 0 {
		fmt.Fprintf(out, "  peak memory of a replica: %v anonymous, %v file-backed", s.Memory.Anonymous, s.Memory.FileBacked)
		if s.VictimMemory.Anonymous > 0 {
			fmt.Fprintf(out, "; of the one taken away: %v and %v", s.VictimMemory.Anonymous, s.VictimMemory.FileBacked)
		}
		fmt.Fprintln(out)
	}
	s.writeDisks(out)
}

func (r *Result) writeTrouble(out io.Writer) {
	fmt.Fprintf(out, "\nOver the whole run: %d reads refused and retried, %d watches cancelled by compaction\n", r.Record.Retries, r.Record.Rewatches)
	if r.Record.Dials > 0 {
		fmt.Fprintf(out, "  %s dials by the lean copies, their first ones included\n", Count(r.Record.Dials))
	}
	for _, text := range slices.Sorted(maps.Keys(r.Record.Errors)) {
		fmt.Fprintf(out, "  %d x %s\n", r.Record.Errors[text], text)
	}
	for _, text := range r.Record.WrongExamples {
		fmt.Fprintf(out, "  WRONG: %s\n", text)
	}
	if r.Defragmented != "" {
		fmt.Fprintln(out, "The defragmentation", r.Defragmented)
	}
	if r.Broken != "" {
		fmt.Fprintln(out, "The run broke off:", r.Broken)
	}
	if r.KeptIn != "" {
		fmt.Fprintln(out, "Data and logs are kept in", r.KeptIn)
	}
	r.writeClues(out)
}

// writeClues helps to tell why a run was not held.
func (r *Result) writeClues(out io.Writer) {
	for _, line := range r.describeLate() {
		fmt.Fprintln(out, " ", line)
	}
	for _, doubt := range r.doubts() {
		fmt.Fprintln(out, doubt)
	}
}

// doubts names what is in the figures and is no fault of the servers.
func (r *Result) doubts() (doubts []string) {
	s := r.Summary
	if r.StolenCores > tolerableSteal {
		doubts = append(doubts, fmt.Sprintf("This machine's host kept %.1f processors waiting.", r.StolenCores))
	}
	if late := r.Relay.Late.Quantile(0.99); late > tolerableRelay {
		doubts = append(doubts, fmt.Sprintf("Packets between zones were %s late at p99.", Short(late)))
	}
	if late := s.During.Latency[record.TimerLag].Max; late > longestWait {
		doubts = append(doubts, "The load generator put off watches, keep-alives and dials by "+Short(late)+".")
	}
	if r.Fault == Overload && r.heldThroughOverload() {
		doubts = append(doubts, "This was no overload, since all of it was held. Raise --machines or --overload.")
	}
	if s.GeneratorLimited {
		doubts = append(doubts, "The load generator may have been the limit, and not the servers. Give it more cores.")
	} else if s.Lagged {
		doubts = append(doubts, "The load generator fell behind.")
	}
	return doubts
}

func (r *Result) writeVerdict(out io.Writer) {
	s := r.Summary
	fmt.Fprintln(out)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, gate := range s.Gates {
		verdict := "ok"
		if !gate.Passed {
			verdict = "FAILED"
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\n", verdict, gate.Name, gate.Detail)
	}
	_ = table.Flush()
	fmt.Fprintln(out)
	if s.Serving > 0 {
		fmt.Fprintf(out, "Serving %s after its restart\n", Short(s.Serving))
	}
	if r.Fault == RollingRestart && s.WritesResumed > 0 {
		fmt.Fprintf(out, "The longest pause in writes: %s\n", Short(s.WritesResumed))
	}
	if r.Fault == PowerCut && s.Serving > 0 {
		serving := record.Window{From: r.Timeline.Serving + record.SlotLength - 1, To: r.Timeline.End}
		fmt.Fprintf(out, "The longest read from then on: %s, and at a bystander %s\n",
			Short(r.Record.Sum(serving, record.Wait).Max), Short(r.Record.Sum(serving, record.Bystander).Max))
	}
	if r.Broken != "" {
		return
	}
	label := "Late-read seconds"
	if r.Fault.Swaps() {
		label += " per swap"
		fmt.Fprintf(out, "Away for %s. Its watchers had their last event over %s late %s after its return\n",
			Short(r.Timeline.Returned-r.Timeline.Away), Short(currentWithin), Short(s.WatchersCurrent))
	}
	fmt.Fprintf(out, "%s: %.4f (%s reads); worst one-second p99: %s\n", label, s.LateReadSeconds, Count(s.LateReads), Short(s.WorstSecondP99))
}

// Line gives the main figures in one line. Where there are two, the steady one comes first.
func (r *Result) Line() string {
	s := r.Summary
	steady, during := s.Steady, s.During
	if during.Window.Length() == 0 {
		during = steady
	}
	load, verdict := fmt.Sprintf("x%g", cmp.Or(r.Staging.Size, 1)), "passed"
	if !s.Passed {
		verdict = fmt.Sprintf("%d gates FAILED", len(failed(s.Gates)))
	}
	if r.Load.RatedFor > 0 {
		if load, verdict = Count(r.Load.Machines)+" machines", "held"; !s.Passed {
			verdict = "NOT HELD"
		}
	}
	if s.Void {
		verdict = "VOID"
	}
	pair := func(figure func(Stretch) string) string { return figure(steady) + " > " + figure(during) }
	return strings.Join([]string{
		fmt.Sprintf("%s, %s %s, %v: %s, %d wrong", r.Name, cmp.Or(r.Staging.Scene, defaultScene), load, r.File(), verdict, r.Record.Wrong),
		"history " + r.Load.describeHistory(),
		fmt.Sprintf("late-read s %.4f", s.LateReadSeconds),
		"longest read " + pair(func(s Stretch) string { return Short(s.Latency[record.Wait].Max) }),
		"read p99 " + pair(func(s Stretch) string { return Short(s.Latency[record.Read].P99) }),
		"write p99 " + pair(func(s Stretch) string { return Short(s.Latency[record.Write].P99) }),
		"catch-up " + Short(cmp.Or(s.CatchUp, s.Serving)),
		fmt.Sprintf("watchers current %s, %d cancelled", Short(s.WatchersCurrent), r.Record.Rewatches),
		"memory " + pair(func(s Stretch) string { return s.Memory.Anonymous.String() }),
		"victim's " + pair(func(s Stretch) string { return s.VictimMemory.Anonymous.String() }),
		fmt.Sprintf("%d µs a request", steady.CPUPerRequest.Microseconds()),
		fmt.Sprintf("disk %v/s", testbed.Bytes(steady.Disk.Written)),
		"cores " + pair(func(s Stretch) string { return fmt.Sprintf("%.1f", s.Cores) }),
		fmt.Sprintf("relay %.1f cores", r.Relay.Cores),
		fmt.Sprintf("generator %.1f cores, late p99 ", r.Record.GeneratorCores) +
			pair(func(s Stretch) string { return Short(s.Latency[record.Lag].P99 + s.Latency[record.Lap].P99) }),
	}, " | ")
}

// Brief is Line, and a line for each gate that failed.
func (r *Result) Brief() string {
	out := &strings.Builder{}
	fmt.Fprintln(out, r.Line())
	for _, gate := range failed(r.Summary.Gates) {
		fmt.Fprintf(out, "  FAILED %s: %s\n", gate.Name, gate.Detail)
	}
	r.writeClues(out)
	return out.String()
}

// Count writes a number whole, with commas.
func Count[N int | uint64 | float64](number N) string {
	return humanize.Comma(int64(float64(number) + 0.5))
}
