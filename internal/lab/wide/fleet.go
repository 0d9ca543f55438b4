package wide

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

// replicaConnections keeps a replica well under 20,000 open files.
const replicaConnections = 12_000

// quietFleet is a fleet that only holds its leases and watches.
func (o Options) quietFleet(machines int) bench.Options {
	run := bench.Defaults()
	run.Options, run.Worker, run.LoadCPUs = o.Servers, o.Worker, o.LoadCPUs
	run.Machines = min(o.scaled(machines), replicaConnections*(o.Servers.Replicas+o.Servers.ReadReplicas))
	run.Data, run.Reads, run.Writes, run.Scans, run.CompactEvery = 1, 0, 0, 0, 0
	run.KeepAlives = float64(run.Machines) / 60
	run.Warmup, run.Fault = time.Second, bench.NoFault
	return run
}

// runChecked fails on what is wrong, and not on what is merely slow.
func runChecked(ctx context.Context, options bench.Options) (*bench.Result, error) {
	result, err := bench.Run(ctx, options)
	switch {
	case err != nil:
		return nil, err
	case result.Broken != "":
		return nil, errors.New(result.Broken)
	case result.Record.Unchecked:
		return nil, errors.New("the closing checks got no answer")
	case result.Record.Wrong > 0:
		return nil, fmt.Errorf("wrong answer: %s", result.Record.WrongExamples[0])
	case len(result.Record.LateEvents) > 0:
		return nil, errors.New(result.Record.Undelivered())
	}
	return result, errors.Join(expect("leases lost", result.Record.LeasesLost, 0), expect("leases not renewed", result.Record.LeasesNeglected, 0))
}

func broadcast(ctx context.Context, o Options) (Outcome, error) {
	run := o.quietFleet(40_000)
	run.Broadcasts, run.Steady = 1, 6*time.Second
	result, err := runChecked(ctx, run)
	if err != nil {
		return Outcome{}, err
	}
	delay := result.Summary.Steady.Latency[record.Broadcast]
	return Outcome{describe("one key reaches %s watchers, p99", run.Machines), delay.P99, "median " + bench.Short(delay.P50)}, nil
}

func reconnect(ctx context.Context, o Options) (Outcome, error) {
	run := o.quietFleet(40_000)
	run.Fault, run.Steady, run.Settle = bench.Reconnect, time.Second, 0
	result, err := runChecked(ctx, run)
	if err != nil {
		return Outcome{}, err
	}
	back := result.Summary.During.Latency[record.Reconnect]
	return Outcome{describe("%s clients reconnect and watch again", run.Machines), back.Max, "median " + bench.Short(back.P50)}, nil
}

// crowdedSwap keeps the servers saturated with reads through a swap. The size
// sets the file; the readers stay at 20,000 from size 1 up.
func crowdedSwap(ctx context.Context, o Options) (Outcome, error) {
	const readers = 20_000
	run := o.quietFleet(1)
	run.Readers = min(o.scaled(readers), readers)
	run.Machines, run.KeepAlives = max(run.Readers/4, 100), 100
	run.Data, run.Writes, run.Scans = testbed.Bytes(o.scaled(300_000_000)), 1000, 1
	run.Fault, run.Steady, run.CompactEvery = bench.Pause, 8*time.Second, 10*time.Second
	result, err := runChecked(ctx, run)
	if err != nil {
		return Outcome{}, err
	}
	steady, during := result.Summary.Steady, result.Summary.During
	return Outcome{
		fmt.Sprintf("longest of %s concurrent reads, swapping %v", bench.Count(run.Readers), run.Data), during.Latency[record.Wait].Max,
		fmt.Sprintf("%s requests/s, %d failed; anonymous memory %v, was %v; caught up in %s",
			bench.Count(float64(during.Requests)/during.Window.Length().Seconds()), during.Latency[record.Read].Failed,
			during.Memory.Anonymous, steady.Memory.Anonymous, bench.Short(result.Summary.CatchUp)),
	}, nil
}
