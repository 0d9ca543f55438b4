// Package demo shows a snapshot swap under load on five real replicas. It is
// a small benchmark run with a live display, sized for two cores.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// run is small enough for a laptop. The link is capped because on loopback
// the transfer would be over before anybody saw it.
var run = bench.Options{
	Load: bench.Load{
		Data: 40_000_000, Machines: 500, Reads: 2000, Serializable: 0.1, Writes: 200, KeepAlives: 50, Scale: 1,
		Scans: 1, ScanKeys: 1000, CompactEvery: 8 * time.Second, Seed: 1, Clients: bench.Clients{Client: "lean"},
	},
	Script: bench.Script{
		Fault: bench.Partition, Steady: 3 * time.Second, Retain: 1500 * time.Millisecond, Settle: 2 * time.Second,
		CatchUp: time.Minute, LinkRate: 25_000_000, WholeFiles: true, Swaps: 1,
	},
	Options:   testbed.Options{Replicas: 5},
	Generator: bench.Generator{Workers: 1, Copies: 1},
}

// Run plays the demonstration. It returns an error if any answer was wrong or
// the swap did not happen, and leaves no process or file behind.
func Run(ctx context.Context, out io.Writer) error {
	fmt.Fprint(out, "Swapline demo: a replica falls behind and swaps in a snapshot, under load.\n\n")
	show := newShow(ctx, out)
	options := run
	options.Notify = show.notify
	result, err := bench.Run(ctx, options)
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if err != nil {
		return err
	}
	return verdict(out, result)
}

// verdict fails only on what no machine may get wrong. How long a read took
// is shown, but depends on what else the machine is doing.
func verdict(out io.Writer, result *bench.Result) error {
	answers, summary := result.Record, result.Summary
	reads := summary.During.Latency[record.Read]
	fmt.Fprintf(out, `
  answers checked         %s, of which %d wrong
  leases lost             %d
  elections               %d
  snapshots installed     %d, caught up in %s
  reads during the swap   %s, p99 %s, %d failed
  longest on the swapper  %s (the promise is 500 ms)

`, bench.Count(answers.Checked()), answers.Wrong, answers.LeasesLost, result.Elections, summary.Installs, bench.Short(summary.CatchUp),
		bench.Count(reads.Count), bench.Short(reads.P99), reads.Failed, bench.Short(summary.During.Latency[record.VictimWait].Max))
	switch {
	case answers.Wrong > 0:
		return fmt.Errorf("%d answers were wrong:\n%s", answers.Wrong, strings.Join(answers.WrongExamples, "\n"))
	case answers.LeasesLost > 0:
		return fmt.Errorf("%d live machines lost their lease", answers.LeasesLost)
	case answers.LeasesNeglected > 0:
		return fmt.Errorf("this machine was too busy to renew %d leases", answers.LeasesNeglected)
	case len(answers.LateEvents) > 0:
		return errors.New(answers.Undelivered())
	case answers.Unchecked:
		return errors.New("the closing checks got no answer")
	case result.Broken != "":
		return errors.New(result.Broken)
	case summary.Installs == 0 || summary.CatchUp == 0:
		return errors.New("the replica did not catch up through a snapshot")
	}
	fmt.Fprintln(out, "PASS: the replica swapped its file under load, and every answer was right.")
	fmt.Fprintln(out, "Next: 'swapline dev' gives you a cluster to try; 'swapline bench' runs the full load.")
	return nil
}
