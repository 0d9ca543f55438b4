package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	// longestWait is the promise: no one-key read waits longer for an answer or
	// a refusal, and a swap adds no more to a scan.
	longestWait = 500 * time.Millisecond
	// currentWithin is the delay under which a watcher counts as current.
	currentWithin = 200 * time.Millisecond
	// tolerableLag is the 99th percentile of the load generator's own lag above
	// which it colours the latencies.
	tolerableLag = 10 * time.Millisecond
	// tolerableRelay is the same for how much too long the relay holds packets.
	tolerableRelay = time.Millisecond
	// tolerableSteal is the same for the processors that a host keeps waiting.
	tolerableSteal = 0.5
)

// Summary is the figures of a run, and its verdict.
type Summary struct {
	Passed bool   `json:"passed"`
	Gates  []Gate `json:"gates"`
	// Void means that the servers met less than was planned. Such a run has not passed, whatever its figures.
	Void bool `json:"void"`

	// LateReadSeconds is the linearizable reads that failed or took over 50 ms
	// in the fault's window, divided by their rate.
	LateReadSeconds float64       `json:"late_read_seconds"`
	LateReads       int           `json:"late_reads"`
	WorstSecondP99  time.Duration `json:"worst_second_p99_ns"`
	Installs        int           `json:"installs"` // on the replica that was taken away
	OtherInstalls   int           `json:"other_installs"`
	CatchUp         time.Duration `json:"catch_up_ns,omitempty"`
	WritesResumed   time.Duration `json:"writes_resumed_ns,omitempty"`
	Serving         time.Duration `json:"serving_after_restart_ns,omitempty"`
	// WatchersCurrent is how long after its return the replica's watchers last got a late event.
	WatchersCurrent time.Duration `json:"watchers_current_ns,omitempty"`

	Steady Stretch `json:"steady"`
	// Trend divides a long steady stretch into parts.
	Trend []Period `json:"trend,omitempty"`
	// During covers a swap from the replica's return, and any other fault from
	// its start, to the end of the run.
	During Stretch `json:"during_fault"`
	// Lagged warns that the load generator could not keep its schedule.
	Lagged bool `json:"generator_lagged"`
	// GeneratorLimited means that the generator's own lateness could account for every gate that failed.
	GeneratorLimited bool `json:"generator_limited"`
}

// Gate is one condition that every run must meet.
type Gate struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
}

// Stretch is the figures of one window.
type Stretch struct {
	Window        record.Window           `json:"window"`
	Latency       map[record.Kind]Latency `json:"latency"`
	Requests      int                     `json:"requests"`
	Cores         float64                 `json:"server_cores_busy"`
	CPUPerRequest time.Duration           `json:"cpu_per_request_ns"`
	Memory        Memory                  `json:"peak_memory"` // the highest of any one replica
	VictimMemory  Memory                  `json:"victim_peak_memory"`
	// Disk work each second: the mean of the other replicas, the victim's, and the device's.
	Disk       testbed.DiskUse `json:"disk"`
	VictimDisk testbed.DiskUse `json:"victim_disk"`
	Device     testbed.DiskUse `json:"device"`
}

// Latency sums up one kind of request.
type Latency struct {
	Count  int           `json:"count"`
	Failed int           `json:"failed"`
	P50    time.Duration `json:"p50_ns"`
	P99    time.Duration `json:"p99_ns"`
	P999   time.Duration `json:"p999_ns"`
	Max    time.Duration `json:"max_ns"`
}

// Memory is resident memory, by what backs it.
type Memory struct {
	Anonymous  testbed.Bytes `json:"anonymous"`
	FileBacked testbed.Bytes `json:"file_backed"`
}

func (m *Memory) raise(u testbed.Usage) {
	m.Anonymous, m.FileBacked = max(m.Anonymous, u.Anonymous), max(m.FileBacked, u.FileBacked)
}

func summarize(r *Result) Summary {
	t := r.Timeline
	s := Summary{Steady: stretch(r, t.Steady), Trend: trend(r)}
	window := t.Steady
	if t.Away > 0 {
		window = record.Window{From: t.Away, To: t.End}
		if r.Fault.Swaps() {
			window.From = max(t.Away, t.Returned)
			late := r.Record.LastSlow(record.Window{From: t.Away, To: t.End}, record.VictimEvent, currentWithin)
			s.WatchersCurrent = max(late-window.From, 0)
		}
		s.During = stretch(r, window)
	}
	s.LateReads = r.Record.Sum(window, record.Read).Late
	asked := r.Load.pace().Reads * (1 - r.Load.Cached)
	rate := asked * (1 - r.Load.Serializable*(1-r.Load.PrefixReads)) / float64(r.Copies)
	if (r.Load.Readers > 0 || r.Load.Herd > 0) && t.Steady.Length() > 0 { // they have no set rate
		rate = float64(s.Steady.Latency[record.Read].Count) / t.Steady.Length().Seconds()
	}
	if rate > 0 {
		s.LateReadSeconds = float64(s.LateReads) / rate
	}
	s.WorstSecondP99 = r.Record.WorstSecond(window, record.Read, 0.99)
	s.CatchUp, s.Serving = max(t.CaughtUp-t.Returned, 0), max(t.Serving-t.Returned, 0)
	if _, atLeader := r.leaderBlow(); atLeader || r.Fault == DarkZone || r.Fault == RollingRestart {
		s.WritesResumed = longestPause(r.Record, record.Window{From: max(t.Away, t.Mishap), To: t.End})
	}
	for _, trace := range r.Replicas {
		if trace.Victim {
			s.Installs += trace.Installs
		} else {
			s.OtherInstalls += trace.Installs
		}
	}
	s.Lagged = max(s.Steady.Latency[record.Lag].P99, s.During.Latency[record.Lag].P99) > tolerableLag
	voids := voidGates(r)
	s.Gates, s.Void = append(gates(r, s), voids...), len(voids) > 0
	s.Passed = len(failed(s.Gates)) == 0
	s.GeneratorLimited = limitedByGenerator(r, s)
	return s
}

func stretch(r *Result, window record.Window) Stretch {
	s := Stretch{Window: window, Latency: map[record.Kind]Latency{}}
	for _, kind := range record.Kinds {
		if sum := r.Record.Sum(window, kind); sum.Count > 0 {
			s.Latency[kind] = Latency{sum.Count, sum.Failed, sum.Quantile(0.5), sum.Quantile(0.99), sum.Quantile(0.999), sum.Max}
		}
	}
	all := r.Record.Sum(window, record.Requests...)
	s.Requests = all.Count - all.Failed
	for _, trace := range r.Replicas {
		samples := trace.within(window)
		s.Cores += coresBusy(samples)
		for _, sample := range samples {
			if s.Memory.raise(sample.Usage); trace.Victim {
				s.VictimMemory.raise(sample.Usage)
			}
		}
	}
	s.addDisks(r)
	if s.Requests > 0 && r.Copies == 1 {
		s.CPUPerRequest = time.Duration(s.Cores * float64(window.Length()) / float64(s.Requests))
	}
	return s
}

func (s Stretch) victimShare() float64 {
	return float64(s.Latency[record.VictimWait].Count) / float64(max(s.Latency[record.Wait].Count, 1))
}

func (t Trace) within(window record.Window) []Sample {
	return slices.DeleteFunc(slices.Clone(t.Samples), func(s Sample) bool { return s.At < window.From || s.At > window.To })
}

func coresBusy(samples []Sample) float64 {
	if len(samples) < 2 {
		return 0
	}
	var used time.Duration
	for i := 1; i < len(samples); i++ {
		used += max(samples[i].CPU-samples[i-1].CPU, 0) // a restart sets the count back
	}
	return float64(used) / float64(samples[len(samples)-1].At-samples[0].At)
}

func gates(r *Result, s Summary) []Gate {
	measured := record.Window{From: r.Timeline.Steady.From, To: r.Timeline.End}
	wait, greeting := r.Record.Sum(measured, record.Wait).Max, r.Record.Sum(measured, record.Connect).Max
	list := []Gate{
		{"no wrong answer", r.Record.Wrong == 0, fmt.Sprintf("%d wrong of %s checked", r.Record.Wrong, Count(r.Record.Checked()))},
		{"no read waits over 500 ms", wait <= longestWait, "longest " + Short(wait)},
		{"no lease lost", r.Record.LeasesLost == 0, fmt.Sprintf("%d lost", r.Record.LeasesLost)},
	}
	if r.Load.RatedFor > 0 {
		list = append(list, heldGates(r, s)...)
	} else if greeting > 0 { // a client with no other connection has its reads wait that long
		list = append(list, Gate{"no new connection waits over 500 ms", greeting <= longestWait, "longest " + Short(greeting)})
	}
	if r.Broken != "" {
		return append(list, Gate{"the run reaches its end", false, "it broke off after " + Short(r.Timeline.End)})
	}
	if r.Record.Unchecked {
		list = append(list, Gate{"the run reaches its end", false, "the closing checks got no answer"})
	} else {
		list = append(list, Gate{"every write reaches its watcher", len(r.Record.LateEvents) == 0, r.Record.Undelivered()})
	}
	if steady, during := s.Steady.Latency[record.Scan], s.During.Latency[record.Scan]; r.Fault.Swaps() && steady.Count > 0 && r.Load.Page == 0 {
		list = append(list, Gate{
			"the swap adds at most 500 ms to a scan", during.Max <= steady.Max+longestWait && during.Failed == 0,
			fmt.Sprintf("longest %s against %s, %d failed", Short(during.Max), Short(steady.Max), during.Failed),
		})
	}
	if streams := r.Record.Sum(record.Window{To: r.Timeline.End}, record.Stream); streams.Count > 0 {
		list = append(list, Gate{"every streamed scan completes", streams.Failed == 0, fmt.Sprintf("%d of %d failed", streams.Failed, streams.Count)})
	}
	if steady, during := s.Steady.victimShare(), s.During.victimShare(); r.Fault.Swaps() && steady > 0 {
		// Without its clients a swap would look good for no merit.
		list = append(list, Gate{
			"the swapping replica has its share of reads", during >= steady/2,
			fmt.Sprintf("%.0f%% against %.0f%%", 100*during, 100*steady),
		})
	}
	list = append(list, failureGates(r, s)...)
	list = append(list, earlierGates(r)...)
	if r.Load.roams() {
		list = append(list, roamingGates(r)...)
	}
	if len(r.Replicas) > 0 {
		list = append(list, replicaGates(r, s)...)
	}
	return list
}

func replicaGates(r *Result, s Summary) []Gate {
	var lost []string
	for _, trace := range r.Replicas {
		if trace.Lost {
			lost = append(lost, trace.Name)
		}
	}
	list := []Gate{{"every replica stays up", len(lost) == 0, strings.Join(lost, ", ")}}
	if r.Fault.hitsLeader() {
		return list
	}
	if !r.ridesOut() && !r.Mishap.happens() {
		list = append(list, Gate{"no election", r.Elections == 0, fmt.Sprintf("%d new terms", r.Elections)})
	}
	switch installs := fmt.Sprintf("%d on the returning replica, %d on others", s.Installs, s.OtherInstalls); {
	case r.Fault == PowerCut:
		total := s.Installs + s.OtherInstalls
		list = append(list, Gate{"no install", total == 0, fmt.Sprintf("%d in all", total)})
	case r.Mishap.happens():
		list = append(list, Gate{"an install", s.Installs > 0, installs}, Gate{"the mishap strikes in the swap", r.Casualty != "", r.Casualty})
	case r.Fault.Swaps():
		list = append(list, Gate{"one install", s.Installs == 1+len(r.Earlier) && s.OtherInstalls == 0, installs})
	}
	if r.Fault.hitsReplica() {
		list = append(list, Gate{"the replica catches up", s.CatchUp > 0, describeCatchUp(s.CatchUp)})
	}
	return list
}

// Short writes a duration with about three digits.
func Short(d time.Duration) string {
	value, unit := d.Seconds()*1000, "ms"
	if d >= time.Second {
		value, unit = d.Seconds(), "s"
	}
	switch {
	case value < 10:
		return fmt.Sprintf("%.2f %s", value, unit)
	case value < 100:
		return fmt.Sprintf("%.1f %s", value, unit)
	}
	return fmt.Sprintf("%.0f %s", value, unit)
}
