package bench

// A long run repeats its steady stretch and its swap. The last round is judged as a short run is.

import (
	"context"
	"fmt"
	"strings"

	"github.com/swapline/swapline/internal/lab/record"
)

// follow plays every round of the script.
func (r *run) follow(ctx context.Context) error {
	from := r.Warmup
	for range r.Swaps - 1 {
		if err := r.playRound(ctx, from); err != nil {
			return err
		}
		from = r.now()
		r.result.Timeline.end(from)
		r.result.Earlier = append(r.result.Earlier, r.result.Timeline)
		r.result.Timeline = Timeline{}
	}
	return r.playRound(ctx, from)
}

// earlierGates has one gate for each round before the last.
func earlierGates(r *Result) (list []Gate) {
	for i, t := range r.Earlier {
		wait := r.Record.Sum(t.whole(), record.Wait).Max
		parts := []Gate{
			{"no read waits over 500 ms", wait <= longestWait, "longest " + Short(wait)},
			{"the replica catches up", t.CaughtUp > 0, "never"},
		}
		if r.Load.RatedFor > 0 {
			parts = append(parts, windowGates(r.Record, t.Steady, "steady", false)...)
			parts = append(parts, windowGates(r.Record, record.Window{From: t.Returned, To: t.End}, "fault", true)...)
		}
		var misses []string
		for _, gate := range failed(parts) {
			misses = append(misses, gate.Name+": "+gate.Detail)
		}
		detail := strings.Join(misses, "; ")
		if len(misses) == 0 {
			detail = "caught up in " + Short(t.CaughtUp-t.Returned)
		}
		list = append(list, Gate{fmt.Sprintf("swap %d passes the same gates", i+1), len(misses) == 0, detail})
	}
	return list
}

// whole is all of a round that was measured.
func (t Timeline) whole() record.Window { return record.Window{From: t.Steady.From, To: t.End} }
