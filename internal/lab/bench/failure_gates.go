package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
)

// What a fleet is promised.
const (
	leaderPause = time.Second // in its writes, when the leader is killed or goes silent
	diskPause   = 3 * time.Second
	zonePause   = 3 * time.Second
	// zoneRecovery runs from when a dark zone's clients notice until the latencies are within their limits.
	zoneRecovery = 15 * time.Second
	coldStart    = 10 * time.Second
	// mostSpread is how far from the mean a voter's watch streams may end up.
	mostSpread = 0.2
	// leastSpread is the mean below which there is nothing to even out.
	leastSpread = 10
)

// Spread is the watch streams of each voter.
type Spread []int

func (s Spread) even() bool {
	total := 0
	for _, count := range s {
		total += count
	}
	mean := float64(total) / float64(len(s))
	return mean < leastSpread || !slices.ContainsFunc(s, func(count int) bool {
		return float64(count) < mean*(1-mostSpread) || float64(count) > mean*(1+mostSpread)
	})
}

// leaderBlow is what the run does to its leader alone, if anything.
func (r *Result) leaderBlow() (blow, bool) {
	if r.Mishap.happens() {
		return parseBlow(r.Mishap)
	}
	return parseBlow(r.Fault)
}

// ridesOut reports whether the run's fault is judged by failureGates, and not by the latencies throughout.
func (r *Result) ridesOut() bool {
	_, atLeader := r.leaderBlow()
	return atLeader || slices.Contains([]Fault{StallFollower, DarkZone, RollingRestart, PowerCut, Overload}, r.Fault)
}

func failureGates(r *Result, s Summary) []Gate {
	t := r.Timeline
	switch how, atLeader := r.leaderBlow(); {
	case r.Fault.stalls():
		return stallGates(r, s)
	case atLeader && how == hang:
		return writeGates(r, s, diskPause)
	case atLeader:
		return writeGates(r, s, leaderPause)
	case r.Fault == DarkZone:
		return append(writeGates(r, s, zonePause), zoneGates(r)...)
	case r.Fault == RollingRestart:
		all := r.Record.Sum(s.During.Window, record.Requests...)
		return []Gate{
			{"no request fails", all.Failed == 0, fmt.Sprintf("%s of %s, in restarts that took %s", Count(all.Failed), Count(all.Count), Short(t.Returned-t.Away))},
			{"clients end up spread within 20%", t.CaughtUp > 0, fmt.Sprintf("watch streams %v after %s", r.WatchStreams, Short(t.End-t.Returned))},
		}
	case r.Fault == Overload:
		return overloadGates(r)
	case r.Fault == PowerCut:
		written := r.Record.Sum(record.Window{From: t.Away + record.SlotLength, To: t.End}, record.Write).FirstDone - t.Returned
		return []Gate{{
			fmt.Sprint("serving within ", coldStart), s.Serving <= coldStart && (r.Load.Writes == 0 || written > 0 && written <= coldStart),
			fmt.Sprintf("healthy after %s, first write after %s", Short(s.Serving), Short(max(written, 0))),
		}}
	}
	return nil
}

// roamingGates hold package client to its promise, whatever the fault.
func roamingGates(r *Result) []Gate {
	all := r.Record.Sum(record.Window{From: r.Timeline.Steady.From, To: r.Timeline.End}, record.Requests...)
	calls := fmt.Sprintf("%s of %s did, and the slowest took %s", Count(all.Failed), Count(all.Count), Short(all.Max))
	return []Gate{
		{"no call through the client fails", all.Failed == 0, calls},
		{"no watch through the client lists again", r.Record.Rewatches == 0, Count(r.Record.Rewatches) + " did"},
	}
}

func writeGates(r *Result, s Summary, limit time.Duration) []Gate {
	unknown := r.Record.Sum(record.Window{From: r.Timeline.Steady.To, To: r.Timeline.End}, record.Unknown).Count
	return []Gate{
		{fmt.Sprint("writes are back within ", limit), s.WritesResumed > 0 && s.WritesResumed <= limit, fmt.Sprintf("after %s and %d terms", Short(s.WritesResumed), r.Elections)},
		{"no write through a survivor ends unknown", unknown == 0, Count(unknown) + " did"},
	}
}

// longestPause is the longest that it took, from the window's start or that of any later slot, for a new write
// to succeed. A disk that hangs may hold writes up only later. It is zero if none succeeded in the last second.
func longestPause(r *record.Record, window record.Window) (longest time.Duration) {
	first, last := window.From.Truncate(record.SlotLength)+record.SlotLength, window.To-time.Second
	for at, since := first, window.From; at == first || at <= last; at, since = at+record.SlotLength, at+record.SlotLength {
		done := r.Sum(record.Window{From: at, To: window.To}, record.Write).FirstDone
		if done == 0 {
			return 0
		}
		longest = max(longest, done-since)
	}
	return longest
}

// recoveryGates hold a fleet to its latencies once the time that a kill may cost has passed.
// A replica that is silent or hung keeps its clients, and has to refuse them.
func recoveryGates(r *Result) []Gate {
	window, judged := r.recoveredWindow()
	if !judged {
		return nil
	}
	return windowGates(r.Record, window, "afterwards", r.Fault.Swaps() || r.Fault.stalls())
}

func (r *Result) recoveredWindow() (_ record.Window, judged bool) {
	t := r.Timeline
	switch how, atLeader := r.leaderBlow(); {
	case atLeader && how == kill, r.Fault == StallLeader:
		return upTo(max(t.Away, t.Mishap)+leaderPause, t.End), true
	case r.Fault == StallFollower:
		return upTo(t.Away, t.End), true
	case r.Fault == PowerCut:
		return upTo(t.Returned+coldStart, t.End), true
	}
	return record.Window{}, false
}

// darkWindow runs from when the latencies must be back until the zone is.
func (r *Result) darkWindow() record.Window {
	noticed := r.Timeline.Away + r.Load.Ping + r.Load.PingTimeout
	return upTo(noticed+zoneRecovery, r.Timeline.Returned)
}

// upTo is the time between two moments, or the last second before the end if that is longer.
func upTo(from, end time.Duration) record.Window {
	end = end.Truncate(record.SlotLength)
	return record.Window{From: min(from, end-time.Second), To: end}
}

func zoneGates(r *Result) []Gate {
	list := windowGates(r.Record, r.darkWindow(), "15 s after clients notice", false)
	var installs []int
	for _, trace := range r.Replicas {
		if trace.Victim {
			installs = append(installs, trace.Installs)
		}
	}
	return append(list, Gate{"both voters swap", len(installs) == 2 && slices.Min(installs) > 0, fmt.Sprint("installs ", installs)})
}
