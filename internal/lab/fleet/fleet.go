// Package fleet plays a fleet of machines against a store, and checks every
// answer. Machines hold leases, and reach the store through agents, which hold the connections and the watches.
// An agent may stand for one machine or for thousands.
// Reads and writes arrive on a seeded schedule that never waits for a reply.
//
// Agents, leases and groups of keys are divided among shards, each a thread with its own sockets,
// in this process or in worker processes. A shard alone writes its
// groups, and it holds the store to these promises:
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
//  6. A comparison holds only if the key is at its revision, and fails only if it is not.
//  7. An event's previous value is the one that its watcher last had.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

// ErrStalled means that the store stopped making progress while the fleet was joining.
var ErrStalled = errors.New("the fleet could not start")

// Config describes the whole fleet, however many copies of the load share it.
type Config struct {
	Target client.Target
	Users  client.Users // if there are any, an agent that connects again logs in as one
	// With Certified, each agent shows a user's certificate. If Data has racks, it has one for each user.
	Certified client.CertifiedUsers
	Data      dataset.Dataset
	Seed      uint64
	Stock     bool // connect with clientv3
	Roaming   bool // or, if both are set, with Swapline's own client; without Stock, with its lean copy
	RealOneIn int  // among those copies, one agent in so many has the real client
	// Mirrors has agents act as that client's Follow and Register do. See mirror.go.
	Mirrors     bool
	Pings       client.Pings
	Connections int // one for each agent; the agents share out the groups, and watch each
	// Observers are more agents, which each watch all groups with previous values, in place of those watches.
	Observers     int
	SharedWatches int // more watches, on the small groups
	Page          int // the keys in a page of a scan or list; zero means that there is one
	Leases        int
	KeepAlives    float64 // each second, over the whole fleet
	LeaseTTL      time.Duration
	Lapse         float64 // the fraction of the leases that end together, at Plan.LapseAt
	Broadcast     bool    // agents also watch one shared key
	Audience      int     // how many do; zero means all
	AskProgress   bool    // watches ask for progress notifications
	// Patience is how long a shard waits without progress, when its machines
	// start up and when it waits for their last events. Zero means 30 s.
	Patience time.Duration
}

// Pace is the whole fleet's traffic. Rates are per second.
type Pace struct {
	Reads        float64
	Serializable float64 // the fraction of reads that are
	PrefixReads  float64 // the fraction that take a whole group
	Cached       float64 // the fraction that an agent answers from its own copy; the two above are of the rest
	Writes       float64
	SmallWrites  float64 // those of them that go round the small groups
	WaveWrites   float64 // more, during a wave
	Compare      bool    // writes are compare-and-swaps
	Relist       float64 // the fraction of the agents that reconnect and list again in a surge
	RelistOver   time.Duration
	Resume       bool // those agents resume their watches instead, and list again only if that is refused
	Scans        float64
	ScanKeys     int
	Broadcasts   float64 // writes to the shared key
	Readers      int     // reads kept in flight, on top of the scheduled ones
	AimReaders   bool    // those all go to the victim
	Skew         float64 // the exponent of the keys' Zipf law, below one; zero is even
	Herd         int     // reads that an agent makes on hearing a broadcast
	LeaseChurn   float64 // short leases
	Streams      int     // streamed scans kept running on the victim
	StreamBytes  int64
	StreamRate   int64 // the bytes that each takes in a second; zero means no limit
}

// Plan is one stretch of traffic.
type Plan struct {
	Pace
	At      time.Time
	LapseAt time.Duration // from At
	Profile string        // if not empty, the file for a CPU profile of the first worker
	Victim  string        // the endpoint whose reads and events get series of their own
	Doomed  []string      // the endpoints that will fail, so that the keys for the dials after that can be made beforehand
	// Bystander adds a client in this process, which reads one key from each endpoint now and then.
	Bystander bool
}

// Placement says which part of the fleet runs here, and in what.
type Placement struct {
	// Copy and Copies select the agents whose number is Copy modulo Copies.
	Copy, Copies int
	Shards       int
	// Worker is a command that calls Work. Without one, the shards run in this
	// process.
	Worker []string
	CPUs   []int // for the worker processes; empty means any
}

// Fleet is this copy's shards.
type Fleet struct {
	workers   []*worker
	bystander *bystander
}

// Join starts the agents, and returns once each has its leases and its watches.
// From then until Close they keep their leases alive.
func Join(ctx context.Context, config Config, place Placement) (*Fleet, error) {
	count := place.Shards * place.Copies
	if config.Connections < count || (config.Data.SmallGroups > 0 && config.Data.SmallGroups < count) {
		return nil, fmt.Errorf("there are too few connections or groups for %d workers", count)
	}
	if config.Certified.Count > 0 && config.Data.Racks%count != 0 {
		return nil, fmt.Errorf("%d workers cannot share out %d users", count, config.Data.Racks)
	}
	f := &Fleet{bystander: newBystander(config)}
	for range place.Shards {
		w, err := startWorker(place)
		if err != nil {
			f.Close()
			return nil, err
		}
		f.workers = append(f.workers, w)
	}
	err := f.each(func(i int, w *worker) error {
		return w.call(ctx, "Join", Assignment{config, i*place.Copies + place.Copy, count, len(place.Worker) > 0}, nil)
	})
	if err != nil {
		f.Close()
		if reason, ok := strings.CutPrefix(err.Error(), ErrStalled.Error()); ok { // only its text came through the pipe
			err = fmt.Errorf("%w%s", ErrStalled, reason)
		}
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
func (f *Fleet) Start(ctx context.Context, plan Plan) error {
	if plan.Bystander {
		if err := f.bystander.start(plan.At); err != nil {
			return err
		}
	}
	return f.tell(ctx, "Start", plan)
}

// Scale multiplies the planned rates of reads, writes and keep-alives from now on.
func (f *Fleet) Scale(ctx context.Context, factor float64) error { return f.tell(ctx, "Scale", factor) }

// Avoid sends one endpoint's requests and keep-alives to the others, as a
// load balancer would while a replica is down. Its watchers stay where they
// are. An empty endpoint ends this.
func (f *Fleet) Avoid(ctx context.Context, endpoint string) error {
	f.bystander.avoid(endpoint)
	return f.tell(ctx, "Avoid", endpoint)
}

// Failure names the endpoints that fail without warning. A write that ends unknown there
// does not count as [record.Unknown], and the watches that are lost there are orphans.
type Failure struct {
	Endpoints []string
	// Frozen ones cannot refuse anything, so reads and dials there are not timed.
	Frozen bool
}

func (f Failure) struck(endpoint string) bool { return slices.Contains(f.Endpoints, endpoint) }
func (f Failure) froze(endpoint string) bool  { return f.Frozen && f.struck(endpoint) }

// Excuse tells the record of a failure that is about to strike. Agents are not told, and go on using its endpoints.
func (f *Fleet) Excuse(ctx context.Context, failure Failure) error {
	f.bystander.excuse(failure)
	return f.tell(ctx, "Excuse", failure)
}

// Reconnect drops every connection at once, and waits until all are back.
func (f *Fleet) Reconnect(ctx context.Context) error { return f.tell(ctx, "Reconnect", true) }

// Surge starts a wave of writes, and has some agents reconnect and list again, as far as the plan has them.
func (f *Fleet) Surge(ctx context.Context) error { return f.tell(ctx, "Surge", true) }

// Peek returns the record so far.
func (f *Fleet) Peek(ctx context.Context) (*record.Record, error) { return f.collect(ctx, "Peek") }

// Stop ends the traffic, waits for the last replies and events, and returns
// the record.
func (f *Fleet) Stop(ctx context.Context) (*record.Record, error) { return f.collect(ctx, "Stop") }

// Close ends the shards. Their leases are left to expire.
func (f *Fleet) Close() {
	f.bystander.stop()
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
	whole := f.bystander.soFar()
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
