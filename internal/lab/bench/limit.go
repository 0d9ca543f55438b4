package bench

// Every latency includes the load generator's own lateness. When the generator is short of processors,
// a run can fail for no fault of the servers, and work on the servers would then be steered wrong.

import (
	"fmt"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
)

// limitedByGenerator reports whether gates failed, and the generator's own lateness could account for each of them.
func limitedByGenerator(r *Result, s Summary) bool {
	if s.Void {
		return true
	}
	explained := 0
	for _, window := range r.latencyWindows(s) {
		for _, kind := range heldKinds {
			excess := r.Record.Sum(window, kind).Quantile(0.99) - kind.Limit()
			if excess > 0 && excess <= ownLateness(r.Record, window, kind, 0.99) {
				explained++
			}
		}
	}
	measured := record.Window{From: r.Timeline.Steady.From, To: r.Timeline.End}
	excess := r.Record.Sum(measured, record.Wait).Max - longestWait
	bystanderWaited := r.Record.Sum(measured, record.Bystander).Max > longestWait
	if excess > 0 && excess <= ownLateness(r.Record, measured, record.Read, 1) && !bystanderWaited {
		explained++
	}
	return explained > 0 && explained >= len(failed(s.Gates))
}

// latencyWindows lists the stretches in which a fleet's percentiles are judged.
func (r *Result) latencyWindows(s Summary) []record.Window {
	recovered, hasRecovered := r.recoveredWindow()
	switch {
	case r.Load.RatedFor == 0:
		return nil
	case hasRecovered:
		return []record.Window{s.Steady.Window, recovered}
	case r.Fault == DarkZone:
		return []record.Window{s.Steady.Window, r.darkWindow()}
	case r.ridesOut():
		return []record.Window{s.Steady.Window}
	}
	return []record.Window{s.Steady.Window, s.During.Window}
}

// ownLateness is how late the generator sent requests, and how long it left that kind of answer unread.
func ownLateness(r *record.Record, window record.Window, kind record.Kind, quantile float64) time.Duration {
	unread := record.Lap
	if kind == record.Event || kind == record.Broadcast || kind == record.KeepAlive {
		unread = record.StreamLap
	}
	return r.Sum(window, record.Lag).Quantile(quantile) + r.Sum(window, unread).Quantile(quantile)
}

// describeLate says, for each kind that missed its limit, in which seconds of the run its late requests were due.
func (r *Result) describeLate() (lines []string) {
	for _, window := range r.latencyWindows(r.Summary) {
		for _, kind := range heldKinds {
			if sum := r.Record.Sum(window, kind); 100*sum.Late > sum.Count {
				lines = append(lines, fmt.Sprintf("late %s: %s", kind, lateSeconds(r.Record, window, kind)))
			}
		}
	}
	if t := r.Timeline; len(lines) > 0 && t.Away > 0 {
		lines = append(lines, fmt.Sprintf("the fault began at %s and ended at %s", Short(t.Away), Short(t.Returned)))
	}
	return lines
}

// lateSeconds lists the first few in which over 1% were late.
func lateSeconds(r *record.Record, window record.Window, kind record.Kind) string {
	const mostListed = 6
	var parts []string
	for at := window.From.Truncate(record.SlotLength); at < window.To; at += time.Second {
		sum := r.Sum(record.Window{From: at, To: min(at+time.Second, window.To)}, kind)
		if 100*sum.Late <= sum.Count {
			continue
		}
		if len(parts) == mostListed {
			return strings.Join(parts, ", ") + ", and later"
		}
		parts = append(parts, fmt.Sprintf("%d%% from %g s", 100*sum.Late/sum.Count, at.Seconds()))
	}
	return strings.Join(parts, ", ")
}
