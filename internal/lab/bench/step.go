package bench

import (
	"context"
	"fmt"
	"io"

	"github.com/swapline/swapline/internal/lab/record"
)

// Steps is the outcome of raising the load. Each figure is a multiple of the
// rates in the options, or zero if not even the first step was held.
type Steps struct {
	// Steady is the highest step held before the fault: no wrong answer, no
	// failed request, and reads and writes at most 50 ms at p99.
	Steady float64
	// Through is the highest step held through the fault too, with every gate
	// passed.
	Through float64
	Results []*Result
}

// Step makes a fresh run at each scale, in order, until one is not held even
// before the fault. It writes a line for each.
func Step(ctx context.Context, options Options, scales []float64, out io.Writer) (Steps, error) {
	var steps Steps
	for _, scale := range scales {
		options.Scale = scale
		result, err := Run(ctx, options)
		if err != nil {
			return steps, fmt.Errorf("at %gx: %w", scale, err)
		}
		steps.Results = append(steps.Results, result)
		s := result.Summary
		right := result.Record.Wrong == 0 && len(result.Record.LateEvents) == 0 && !result.Record.Unchecked
		steady := s.Steady.held() && right && !s.Void && result.Timeline.Steady.Length() == options.Steady
		through := steady && s.During.held() && s.Passed
		fmt.Fprintf(out, "%gx: steady %s; during the fault %s; %d µs a request; %.4f late-read seconds; held steadily: %t; held through the fault: %t\n",
			scale, s.Steady.tails(), s.During.tails(), s.Steady.CPUPerRequest.Microseconds(), s.LateReadSeconds, steady, through)
		for _, gate := range s.Gates {
			if !gate.Passed {
				fmt.Fprintf(out, "  FAILED %s: %s\n", gate.Name, gate.Detail)
			}
		}
		if s.Lagged {
			fmt.Fprintln(out, "  the load generator fell behind")
		}
		if !steady {
			break
		}
		if steps.Steady = max(steps.Steady, scale); through {
			steps.Through = max(steps.Through, scale)
		}
	}
	return steps, nil
}

func (s Stretch) held() bool {
	for _, kind := range []record.Kind{record.Read, record.Serializable, record.Write} {
		if l := s.Latency[kind]; l.P99 > record.LateAfter || l.Failed > 0 {
			return false
		}
	}
	return true
}

func (s Stretch) tails() string {
	return fmt.Sprintf("p99 %s reads, %s writes", Short(s.Latency[record.Read].P99), Short(s.Latency[record.Write].P99))
}
