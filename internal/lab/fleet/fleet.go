// Package fleet plays a fleet of machines against a store, and checks every
// answer. Each machine has a connection, a lease and a watch on its own keys.
// Reads and writes arrive on a seeded schedule that never waits for a reply.
//
// The machines are divided among shards, each a thread with its own sockets,
// in this process or in worker processes. A shard alone writes its machines'
// keys, and it holds the store to these promises:
//  1. A value is, byte for byte, one that was written to that key.
//  2. A reply at revision R shows every write up to R that the shard knows of,
//     and nothing later. That goes for each key of a scan too.
//  3. A linearizable read or a write is no older than any revision that the
//     shard had seen committed when it was sent.
//  4. A watcher gets every version of its keys once, in order, up to the last
//     acknowledged write, unless it is told that they were compacted. An event
//     that never comes is a wrong answer if the watcher was told of a later
//     revision, and is counted as late otherwise.
//  5. No lease ends while it is being kept alive, and a revoked one takes its key with it.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

// Config describes the whole fleet, however many copies of the load share it.
type Config struct {
	Target     client.Target
	Data       dataset.Dataset
	Seed       uint64
	Stock      bool    // connect with clientv3
	KeepAlives float64 // each second, over the whole fleet
	LeaseTTL   time.Duration
	Broadcast  bool // machines also watch one shared key
	Audience   int  // how many do; zero means all
	// Patience is how long a shard waits without progress, when its machines
	// start up and when it waits for their last events. Zero means 30 s.
	Patience time.Duration
}

// Pace is the whole fleet's traffic. Rates are per second.
type Pace struct {
	Reads        float64
	Serializable float64 // the fraction of reads that are
	Writes       float64
	Scans        float64
	ScanKeys     int
	Broadcasts   float64 // writes to the shared key
	Readers      int     // reads kept in flight, on top of the scheduled ones
	AimReaders   bool    // those all go to the victim
	Even         bool    // every key is as likely as any other
	Herd         int     // reads that a machine makes on hearing a broadcast
	LeaseChurn   float64 // short leases
	Streams      int     // streamed scans kept running on the victim
	StreamBytes  int64
	StreamRate   int64 // the bytes that each takes in a second; zero means no limit
}

// Plan is one stretch of traffic.
type Plan struct {
	Pace
	At     time.Time
	Victim string // the endpoint whose reads and events get series of their own
}

// Placement says which part of the fleet runs here, and in what.
type Placement struct {
	// Copy and Copies select the machines whose number is Copy modulo Copies.
	Copy, Copies int
	Shards       int
	// Worker is a command that calls Work. Without one, the shards run in this
	// process.
	Worker []string
	CPUs   []int // for the worker processes; empty means any
}

// Fleet is this copy's shards.
type Fleet struct{ workers []*worker }

// Join starts the machines, and returns once each has its lease and its watch.
// From then until Close they keep their leases alive.
func Join(ctx context.Context, config Config, place Placement) (*Fleet, error) {
	count := place.Shards * place.Copies
	if config.Data.Machines < count {
		return nil, fmt.Errorf("%d machines are too few for %d shards", config.Data.Machines, count)
	}
	f := &Fleet{}
	for range place.Shards {
		w, err := startWorker(place)
		if err != nil {
			f.Close()
			return nil, err
		}
		f.workers = append(f.workers, w)
	}
	err := f.each(func(i int, w *worker) error {
		return w.call(ctx, "Join", Assignment{config, i*place.Copies + place.Copy, count}, nil)
	})
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// AddWatches spreads that many more watches, each on one key, over the whole fleet's
// machines at one endpoint. It comes before Start, and waits until they are made.
func (f *Fleet) AddWatches(ctx context.Context, endpoint string, count int) error {
	return f.tell(ctx, "AddWatches", MoreWatches{endpoint, count})
}

// Start schedules the traffic.
func (f *Fleet) Start(ctx context.Context, plan Plan) error { return f.tell(ctx, "Start", plan) }

// Avoid sends one endpoint's requests and keep-alives to the others, as a
// load balancer would while a replica is down. Its watchers stay where they
// are. An empty endpoint ends this.
func (f *Fleet) Avoid(ctx context.Context, endpoint string) error {
	return f.tell(ctx, "Avoid", endpoint)
}

// Reconnect drops every connection at once, and waits until all are back.
func (f *Fleet) Reconnect(ctx context.Context) error { return f.tell(ctx, "Reconnect", true) }

// Peek returns the record so far.
func (f *Fleet) Peek(ctx context.Context) (*record.Record, error) { return f.collect(ctx, "Peek") }

// Stop ends the traffic, waits for the last replies and events, and returns
// the record.
func (f *Fleet) Stop(ctx context.Context) (*record.Record, error) { return f.collect(ctx, "Stop") }

// Close ends the shards. Their leases are left to expire.
func (f *Fleet) Close() {
	_ = f.each(func(_ int, w *worker) error {
		w.close()
		return nil
	})
}

func (f *Fleet) collect(ctx context.Context, method string) (*record.Record, error) {
	parts := make([]record.Record, len(f.workers))
	if err := f.each(func(i int, w *worker) error { return w.call(ctx, method, true, &parts[i]) }); err != nil {
		return nil, err
	}
	whole := record.New()
	for i := range parts {
		whole.Merge(&parts[i])
	}
	return whole, nil
}

func (f *Fleet) tell(ctx context.Context, method string, argument any) error {
	return f.each(func(_ int, w *worker) error { return w.call(ctx, method, argument, nil) })
}

func (f *Fleet) each(do func(int, *worker) error) error {
	var group errgroup.Group
	for i, w := range f.workers {
		group.Go(func() error { return do(i, w) })
	}
	err := group.Wait()
	if errors.Is(err, rpc.ErrShutdown) {
		return fmt.Errorf("a worker of the load generator died: %w", err)
	}
	return err
}
