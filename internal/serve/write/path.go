// Package write takes commands to the log: the same way on the leader, on the
// other voters and on read replicas. Each gathers what it is given into batches,
// and proposes a batch or passes it to the next hop.
//
// Invariants:
//  1. A write is only sent again after a definite refusal, or once the log shows that it can never be applied.
//  2. Every write that is taken gets exactly one result.
//  3. Keep-alives and expiries wait for no room that other writes hold.
package write

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

const (
	// baseLimit, plus two election timeouts, is when a write's outcome becomes unknown.
	baseLimit = 5 * time.Second
	// longLimit is how far long commands can put that off.
	longLimit = time.Minute
	// overhead is about what a waiting write holds besides its bytes.
	overhead = 2 << 10
)

// Limit returns how long a command may take before its outcome counts as unknown.
func Limit(electionTimeout time.Duration) time.Duration { return baseLimit + 2*electionTimeout }

// Upstream is where a batch goes from here.
type Upstream interface {
	// Propose commits commands on the leader.
	Propose(ctx context.Context, commands []state.Command) ([]state.Result, error)
	// Forward has the next hop call [Path.Serve] with the encoded payload.
	Forward(ctx context.Context, to peer.Address, pace batch.Pace, payload Payload) (reply []byte, err error)
}

// Quota says whether the file has room for more.
type Quota interface {
	// Undecided reports whether the file is full, and compaction may yet make room.
	Undecided() bool
	// AwaitDecision reports whether that has ended before ctx.
	AwaitDecision(ctx context.Context) bool
}

// Options connects a Path to its replica.
type Options struct {
	Courier  route.Courier
	Upstream Upstream
	Quota    Quota
	Fates    Fates
	Memory   *memory.Pool
	Spacing  batch.Spacing
	// Weigh returns about the memory that applying a command takes, up to
	// MaxBatchCost more than its own, or why it must not enter the log.
	Weigh func(state.Command) (size int, err error)
	// LastLong returns when this replica was last applying a long command.
	LastLong func() time.Time
	// Show is told an index before any client of this replica hears of it.
	Show      func(index uint64)
	Forwarded prometheus.Counter
}

// A Path is one replica's way to the log.
type Path struct {
	opts    Options
	batches *batch.Batcher[write]
	// waiting holds the weight of the writes that are not yet answered.
	waiting *memory.Account
	window  *window
	// weighing are the goroutines that read the file for forwarded commands.
	weighing sync.WaitGroup
}

// write is one command on its way to the log.
type write struct {
	command state.Command
	size    int // as weighed
	request *request
	// result is the write's place among the request's results.
	result *state.Result
}

func (w write) grows() bool { return w.command.Grows() }

func (w write) keepsLeases() bool { return w.command.KeepsLeases() }

// weight counts the command twice, since the message that carries it on is a copy.
func (w write) weight() int64 { return int64(w.size+len(w.command)) + overhead }

// New returns a Path, which works for as long as its courier's replica lives.
func New(opts Options) *Path {
	p := &Path{opts: opts, waiting: opts.Memory.NewAccount(), window: newWindow()}
	p.batches = batch.New(opts.Spacing, p.run)
	p.watchTerms()
	return p
}

// Gather calls add, whose relaxed writes then share a batch.
func (p *Path) Gather(add func()) { p.batches.Gather(add) }

// Drain returns once every write has its result. It is for shutting down.
func (p *Path) Drain() {
	p.weighing.Wait()
	p.batches.Wait()
}

// submit queues writes. It refuses those that not every replica could apply, and
// those that find the queue's share of memory spent. Keep-alives and expiries never
// do: their own batching bounds them.
func (p *Path) submit(r *request, pace batch.Pace, commands []state.Command) {
	r.missing.Store(int32(len(commands)))
	queued := make([]write, 0, 8) // on the stack
	for i, command := range commands {
		size, err := p.opts.Weigh(command)
		w := write{command: command, size: size, request: r, result: &r.results[i]}
		switch {
		case err != nil:
		case w.keepsLeases():
			p.waiting.Add(w.weight())
		case !p.waiting.Try(w.weight()):
			err = rpctypes.ErrGRPCRequestTooManyRequests
		}
		if err == nil {
			queued = append(queued, w)
		} else if w.answer(state.Result{Err: err}) {
			r.Deliver()
		}
	}
	if len(queued) > 0 {
		p.batches.Add(pace, queued...)
	}
}

func (p *Path) finish(w write, result state.Result) {
	if p.finishUndelivered(w, result) {
		w.request.Deliver()
	}
}

// finishUndelivered reports whether the write's request is now due its Deliver.
func (p *Path) finishUndelivered(w write, result state.Result) bool {
	p.waiting.Add(-w.weight())
	return w.answer(result)
}
