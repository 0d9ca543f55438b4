package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
)

// heldKinds are the kinds whose 99th percentile a fleet's run must keep within their limits.
var heldKinds = []record.Kind{record.Read, record.Write, record.Event, record.Broadcast, record.KeepAlive, record.Page}

// giveUpEvery spaces the looks at a run whose replica is slow to catch up.
const giveUpEvery = 10 * time.Second

var errNotHeld = errors.New("the load was not held, and the rest could not have changed that")

// heldGates are what it takes to hold a fleet, beyond the gates of every run.
func heldGates(r *Result, s Summary) []Gate {
	list := windowGates(r.Record, s.Steady.Window, "steady", false)
	cancelled := r.Record.Rewatches
	if r.ridesOut() {
		list = append(list, recoveryGates(r)...)
		cancelled -= r.Record.Orphans // they resume from their last events, which no store need still have
	} else if s.During.Window.Length() > 0 {
		list = append(list, windowGates(r.Record, s.During.Window, "fault", r.Fault.Swaps())...)
	}
	// The events of a cancelled watch never come, and so are in no percentile.
	list = append(list, Gate{"no watch falls behind the history", cancelled == 0, Count(cancelled) + " cancelled"})
	if lapse := r.Record.Sum(record.Whole, record.Lapse); lapse.Count > 0 {
		list = append(list, Gate{"abandoned leases end", lapse.Failed == 0, Short(lapse.Max) + " late"})
	}
	return list
}

// windowGates count a refusal as late. Only a replica that swaps may refuse writes.
func windowGates(r *record.Record, window record.Window, name string, swapping bool) (list []Gate) {
	refused, excused := r.Sum(window, record.Refusal, record.VictimRefusal).Count, 0
	if swapping {
		excused = r.Sum(window, record.VictimRefusal).Count
	}
	for _, kind := range heldKinds {
		sum := r.Sum(window, kind)
		if sum.Count == 0 {
			continue
		}
		late, all := sum.Late+sum.Refused, sum.Count
		if kind == record.Write {
			late, all = late-excused, all-excused
		}
		list = append(list, Gate{
			fmt.Sprintf("%s: %s p99 within %v", name, kind, kind.Limit()), 100*late <= all,
			fmt.Sprintf("%s; %.2f%% late or refused", Short(sum.Quantile(0.99)), 100*float64(late)/float64(max(all, 1))),
		})
	}
	return append(list, Gate{name + ": no healthy replica refuses a write", refused == excused, Count(refused-excused) + " refused"})
}

// heldSoFar spares a ramp the rest of a run that has failed already.
func (r *run) heldSoFar(ctx context.Context) error {
	if !r.GiveUp {
		return nil
	}
	soFar, err := r.fleet.Peek(ctx)
	if err != nil {
		return err
	}
	steady := r.result.Timeline.Steady
	if len(failed(windowGates(soFar, steady, "", false))) > 0 || soFar.Sum(record.Window{From: steady.From, To: r.now()}, record.Wait).Max > longestWait {
		return errNotHeld
	}
	return nil
}

func failed(gates []Gate) []Gate {
	return slices.DeleteFunc(slices.Clone(gates), func(g Gate) bool { return g.Passed })
}
