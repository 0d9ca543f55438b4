package bench

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/network"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	// scrapeInterval is slower than reading /proc, since a scrape costs the server.
	scrapeInterval = time.Second
	// censusTimeout gives an overloaded replica time to recover and be counted.
	censusTimeout = 15 * time.Second
)

// sample follows one replica's CPU and memory.
func (r *run) sample(ctx context.Context, replica *testbed.Replica, trace *Trace) {
	interval := record.SlotLength
	if replica.Node == nil {
		interval = scrapeInterval
	}
	for at := time.Duration(0); r.sleepUntil(ctx, at) == nil; at = r.now().Truncate(interval) + interval {
		if usage, err := replica.Usage(ctx); err == nil { // a replica that is away leaves a gap
			trace.Samples = append(trace.Samples, Sample{r.now(), usage})
		}
	}
}

// stolenSeconds is how long this virtual machine's processors have waited for its host's, or zero if that is not known.
func stolenSeconds() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal.Steal
}

func (r *run) relayUsage() (network.Usage, error) {
	if r.bed.Network == nil {
		return network.Usage{}, nil
	}
	return r.bed.Network.Usage()
}

// stopOnCrash ends the script once a replica has died by itself.
func (r *run) stopOnCrash(ctx context.Context, stop context.CancelCauseFunc) {
	for r.sleepUntil(ctx, r.now()+record.SlotLength) == nil {
		if err := r.bed.Crashed(); err != nil {
			stop(err)
		}
	}
}

// tally is a replica's counters at one moment.
type tally struct {
	known    bool
	term     uint64
	installs int
	file     testbed.Bytes
}

// census reads every replica's counters.
func (r *run) census(ctx context.Context) []tally {
	if r.Copy != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	tallies := make([]tally, len(r.bed.Replicas))
	var group sync.WaitGroup
	for i, replica := range r.bed.Replicas {
		gone := r.Fault.hitsLeader() && r.casualties.has(replica)
		if replica.Node != nil {
			gone = !replica.Node.Running() || replica.Node.Paused()
		}
		if !gone {
			group.Go(func() { tallies[i] = count(ctx, replica) })
		}
	}
	group.Wait()
	return tallies
}

func count(ctx context.Context, replica *testbed.Replica) (t tally) {
	t.known = nil == cluster.Poll(ctx, func() error {
		status, err := replica.Status(ctx)
		if err == nil {
			t.term, t.file = status.RaftTerm, testbed.Bytes(status.DbSize)
			t.installs, err = replica.Installs(ctx)
		}
		return err
	})
	return t
}

// compare writes down what changed over the run.
func (r *run) compare(before, after []tally) {
	var firstTerm, lastTerm uint64
	for i := range after {
		trace := &r.result.Replicas[i]
		restarted := trace.Victim && (r.Fault == Restart || r.Fault == DarkZone) || r.Fault == PowerCut || r.Fault == RollingRestart
		gone := !restarted && r.casualties.has(r.bed.Replicas[i]) && !r.Mishap.silences()
		trace.Lost = !gone && (!before[i].known || !after[i].known)
		trace.File = max(before[i].file, after[i].file)
		if trace.Installs = after[i].installs; !restarted {
			trace.Installs = max(after[i].installs-before[i].installs, 0)
		}
		firstTerm, lastTerm = max(firstTerm, before[i].term), max(lastTerm, after[i].term)
	}
	r.result.Elections = electionsBetween(firstTerm, max(lastTerm, firstTerm))
	if r.Keep {
		r.result.KeptIn = r.bed.Dir
	}
}

// electionsBetween counts by ones, as etcd and earlier releases do, unless the terms are in different ranges.
func electionsBetween(firstTerm, lastTerm uint64) int {
	return int(raftnode.ElectionsBetween(firstTerm, lastTerm))
}
