package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// leastShare is how much of its steady rate each class of request is served at in an overload.
	leastShare = 0.8
	// overloadRecovery runs from an overload's end until the latencies are within their limits.
	overloadRecovery = 5 * time.Second
)

// overload returns when the replicas should have recovered.
func (r *run) overload(ctx context.Context) error {
	t := &r.result.Timeline
	t.Away = r.now()
	r.enter(Overloaded)
	if err := r.fleet.Scale(ctx, r.Overload); err != nil {
		return err
	}
	r.profile(ctx, "overload", r.Outage)
	if err := r.sleepUntil(ctx, t.Away+r.Outage); err != nil {
		return err
	}
	t.Returned = r.now()
	if err := r.fleet.Scale(ctx, 1); err != nil {
		return err
	}
	return r.sleepUntil(ctx, t.Returned+overloadRecovery)
}

func (t Timeline) overloadWindow() record.Window {
	return record.Window{From: t.Away.Truncate(record.SlotLength), To: t.Returned.Truncate(record.SlotLength)}
}

// heldThroughOverload reports whether the multiplied load kept every limit, and so tested nothing.
func (r *Result) heldThroughOverload() bool {
	window := r.Timeline.overloadWindow()
	return window.Length() > 0 && len(failed(windowGates(r.Record, window, "", false))) == 0
}

func overloadGates(r *Result) (list []Gate) {
	t := r.Timeline
	overload := t.overloadWindow()
	for _, kind := range []record.Kind{record.Read, record.Write, record.KeepAlive, record.Page} {
		served := func(window record.Window) float64 {
			sum := r.Record.Sum(window, kind)
			return float64(sum.Count-sum.Failed) / max(window.Length(), record.SlotLength).Seconds()
		}
		if steady := served(t.Steady); steady > 0 {
			list = append(list, Gate{
				fmt.Sprintf("overload: %s keeps %.0f%% of its rate", kind, 100*leastShare), served(overload) >= leastShare*steady,
				fmt.Sprintf("%s/s against %s", Count(served(overload)), Count(steady)),
			})
		}
	}
	took := recovery(r.Record, record.Window{From: overload.To, To: t.End})
	return append(list, Gate{fmt.Sprint("recovered within ", overloadRecovery), took <= overloadRecovery, "after " + Short(took)})
}

// recovery is the time from a window's start until the load is held, both in the next slot and over all the rest.
func recovery(r *record.Record, window record.Window) time.Duration {
	held := func(from, to time.Duration) bool {
		return len(failed(windowGates(r, record.Window{From: from, To: to}, "", false))) == 0
	}
	at := window.From
	for at < window.To && (!held(at, at+record.SlotLength) || !held(at, window.To)) {
		at += record.SlotLength
	}
	return at - window.From
}
