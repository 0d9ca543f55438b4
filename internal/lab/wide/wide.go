// Package wide times each feature of a store by itself, so that a slow one
// cannot hide behind the main load. Every workload runs on a fresh cluster,
// checks its answers, and yields one duration, of which less is better.
package wide

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// Workload is one named measurement.
type Workload struct {
	Name string
	run  func(context.Context, Options) (Outcome, error)
}

// Outcome is what a workload measured.
type Outcome struct {
	What   string // what Time is the time of
	Time   time.Duration
	Detail string
}

// Options are the same for every workload.
type Options struct {
	Servers  testbed.Options
	Size     float64 // multiplies the counts; 1 is the size of the Tidewater fleet
	Timeout  time.Duration
	Worker   []string // as in bench.Generator
	LoadCPUs testbed.CPUs
}

// workloads are in the order in which they run.
var workloads = []Workload{
	{"writes", onCluster(writes)},
	{"compare-and-swap", onCluster(compareAndSwap)},
	{"large-values", onCluster(largeValues)},
	{"paged-lists", onCluster(pagedLists)},
	{"past-reads", onCluster(pastReads)},
	{"range-deletes", onCluster(rangeDeletes)},
	{"watch-replay", onCluster(replayTo(4, false))},
	{"watch-resume", onCluster(replayTo(1000, true))},
	{"lease-churn", onCluster(leaseChurn)},
	{"lease-expiry", onCluster(leaseExpiry)},
	{"compaction", onCluster(compaction)},
	{"defragment", onCluster(defragment)},
	{"backup", onCluster(backup)},
	{"broadcast", broadcast},
	{"reconnect", reconnect},
	{"crowded-swap", crowdedSwap},
}

// Select finds workloads by name. No names mean all of them.
func Select(names []string) ([]Workload, error) {
	if len(names) == 0 {
		return workloads, nil
	}
	var known []string
	for _, w := range workloads {
		known = append(known, w.Name)
	}
	var chosen []Workload
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("there is no workload %q; there are %s", name, strings.Join(known, ", "))
		}
		chosen = append(chosen, workloads[i])
	}
	return chosen, nil
}

// errTooSlow means that a workload and its set-up did not finish in time.
var errTooSlow = errors.New("not finished in time")

// Run measures one system.
func (w Workload) Run(ctx context.Context, options Options) (Outcome, error) {
	if len(options.Servers.Endpoints) > 0 || options.Size <= 0 {
		return Outcome{}, errors.New("a workload starts its own cluster, and needs a size above zero")
	}
	limited, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	outcome, err := w.run(limited, options)
	if deadline, _ := limited.Deadline(); err != nil && ctx.Err() == nil && !time.Now().Before(deadline) {
		return outcome, fmt.Errorf("%w (%v)", errTooSlow, options.Timeout)
	}
	return outcome, err
}

// scaled is a count at this size.
func (o Options) scaled(count int) int { return max(1, int(float64(count)*o.Size)) }
