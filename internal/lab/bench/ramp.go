package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/swapline/swapline/internal/lab/fleet"
)

// Ramp is a search for the most machines that are held.
type Ramp struct {
	Factor float64 `group:"Ramp" default:"1.4" help:"By how much --machines rises or falls, until one run is held and one is not."`
	Within float64 `group:"Ramp" default:"0.1" help:"Then narrow the gap between those two to this fraction."`
	Runs   int     `group:"Ramp" default:"8" help:"The most runs to make."`
}

// Bounds is what a ramp found. Either is zero if no run was so.
type Bounds struct {
	Held    int // the most machines that were
	NotHeld int // the fewest that were not
}

func (b Bounds) String() string {
	if b.NotHeld == 0 {
		return fmt.Sprintf("Machines held: %s (no run failed)", Count(b.Held))
	}
	return fmt.Sprintf("Machines held: %s (not %s)", Count(b.Held), Count(b.NotHeld))
}

// Run makes fresh runs, each with the next seed, and writes what gave way in each. It hands
// every result to keep. A wrong answer ends it with an error.
func (r Ramp) Run(ctx context.Context, options Options, out io.Writer, keep func(*Result) error) (Bounds, error) {
	if options.RatedFor == 0 || !(r.Factor > 1) || !(r.Within > 0) {
		return Bounds{}, errors.New("a ramp needs the scene of a fleet, a --factor above 1, and --within above 0")
	}
	options.GiveUp = true
	return r.search(options.Machines, func(machines int) (bool, error) {
		options.Machines = machines
		result, err := Run(ctx, options)
		if options.Seed++; errors.Is(err, fleet.ErrStalled) {
			fmt.Fprintf(out, "%s machines: NOT HELD: %v\n", Count(machines), err)
			return false, nil
		}
		if err != nil {
			return false, fmt.Errorf("with %s machines: %w", Count(machines), err)
		}
		fmt.Fprint(out, result.Brief())
		if err = keep(result); result.Record.Wrong > 0 {
			err = fmt.Errorf("a wrong answer: %s", result.Record.WrongExamples[0])
		}
		return result.Summary.Passed, err
	})
}

func (r Ramp) search(machines int, holds func(machines int) (bool, error)) (b Bounds, err error) {
	for range r.Runs {
		held, err := holds(machines)
		if err != nil {
			return b, err
		}
		next := float64(machines) / r.Factor
		if held {
			b.Held, next = machines, float64(machines)*r.Factor
		} else {
			b.NotHeld = machines
		}
		if b.Held > 0 && b.NotHeld > 0 {
			if float64(b.NotHeld) <= float64(b.Held)*(1+r.Within) {
				break
			}
			next = math.Sqrt(float64(b.Held) * float64(b.NotHeld))
		}
		unit := max(math.Pow10(int(math.Log10(next))-2), 1) // three digits
		if machines = int(math.Round(next/unit) * unit); machines == b.Held || machines == b.NotHeld {
			break
		}
	}
	return b, nil
}
