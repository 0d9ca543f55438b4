// Package write takes commands to the log: the same way on the leader, on the
// other voters and on read replicas. Each gathers what it is given into batches,
// and proposes a batch or passes it to the next hop.
//
// Invariants:
//  1. A write is only sent again after a definite refusal.
//  2. Every write that is taken gets exactly one result.
//  3. Keep-alives wait for no room that other writes hold. Nor do expiries, unless they are long.
//  4. No other write enters the log behind a command that is known or expected to be long.
package write

import (
	"context"
	"sync/atomic"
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
	// smallWeight is the most that a small write weighs. It has about 7 KiB.
	smallWeight = 16 << 10
)

// Limit returns how long a command may take before its outcome counts as unknown.
func Limit(electionTimeout time.Duration) time.Duration { return baseLimit + 2*electionTimeout }

// Upstream is where a batch goes from here.
type Upstream interface {
	// Propose commits commands on the leader.
	Propose(ctx context.Context, commands []state.Command) ([]state.Result, error)
	// LastWide returns the index of the last wide command in the log that is not applied, or zero.
	LastWide() uint64
	// Forward has the next hop call [Path.Serve] with an encoded list of the commands.
	Forward(ctx context.Context, to peer.Address, pace batch.Pace, commands []state.Command) (reply []byte, err error)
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
	Memory   *memory.Pool
	Spacing  batch.Spacing
	// Weigh returns about the memory that applying a command takes, up to
	// MaxBatchCost more than its own, or why it must not enter the log.
	Weigh func(state.Command) (size int, err error)
	// Work is [state.Command.Work], going by this replica's file.
	Work    func(state.Command) int64
	Applier LongCommands
	// Show is told an index before any client of this replica hears of it.
	Show      func(index uint64)
	Forwarded prometheus.Counter
}

// A Path is one replica's way to the log.
type Path struct {
	opts    Options
	batches *batch.Batcher[write]
	// These hold the weight of the writes that are not yet answered.
	// They are two, so that large writes cannot spend the share of small ones.
	small, large *memory.Account
	window       *window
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

func (w write) ordinary() bool { return !w.keepsLeases() }

func (w write) wide() bool { return w.command.Wide() }

// weight counts the command twice, since the message that carries it on is a copy.
func (w write) weight() int64 { return int64(w.size+len(w.command)) + overhead }

// A request is the writes that one caller waits for.
type request struct {
	ctx context.Context
	// relayed is set for another replica's writes, whose clients will not read here.
	relayed bool
	missing atomic.Int32
	done    chan struct{}
}

// New returns a Path, which works for as long as its courier's replica lives.
func New(opts Options) *Path {
	applier := &heir{LongCommands: opts.Applier, routes: opts.Courier.Routes, lastWide: opts.Upstream.LastWide}
	p := &Path{opts: opts, small: opts.Memory.NewAccount(), large: opts.Memory.NewAccount(), window: newWindow(applier)}
	p.batches = batch.New(opts.Spacing, p.run)
	return p
}

// Commit puts one command through the log, at the pace that ctx has.
func (p *Path) Commit(ctx context.Context, command state.Command) state.Result {
	r, results := &request{ctx: ctx}, make([]state.Result, 1)
	p.submit(r, []state.Command{command}, results)
	select {
	case <-r.done:
		return results[0]
	case <-ctx.Done():
		return state.Result{Err: route.ErrUnknown}
	}
}

// Serve commits the commands that another replica has forwarded, and returns their results.
func (p *Path) Serve(ctx context.Context, body []byte) ([]byte, error) {
	commands, err := peer.SplitList[state.Command](body)
	if err != nil || len(commands) == 0 {
		return nil, err
	}
	r, results := &request{ctx: ctx, relayed: true}, make([]state.Result, len(commands))
	p.submit(r, commands, results)
	<-r.done
	return encodeResults(results)
}

// Admit waits until the leader may propose a command that does not come this way.
// The caller leaves once that is applied.
func (p *Path) Admit(ctx context.Context, command state.Command) (leave func(), err error) {
	w := write{command: command, size: len(command)}
	_, cost := nextPiece([]write{w}, p.opts.Work)
	if w.keepsLeases() && cost < windowBytes {
		return func() {}, nil
	}
	_, valid := p.opts.Courier.Routes.Get()
	leading, cancel := context.WithCancel(valid)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if err := p.window.enter(leading, cost, time.Now()); err != nil {
		return nil, err
	}
	return func() { p.window.leave(cost) }, nil
}

// Drain returns once every write has its result. It is for shutting down.
func (p *Path) Drain() { p.batches.Wait() }

// submit queues writes. It refuses those that not every replica could apply, and
// those that find the queue's share of memory spent. Keep-alives and expiries never
// do: their own batching bounds them.
func (p *Path) submit(r *request, commands []state.Command, results []state.Result) {
	r.done = make(chan struct{})
	r.missing.Store(int32(len(commands)))
	queued := make([]write, 0, 1) // on the stack, for a client's one command
	for i, command := range commands {
		size, err := p.opts.Weigh(command)
		w := write{command: command, size: size, request: r, result: &results[i]}
		switch {
		case err != nil:
		case w.keepsLeases():
			p.account(w).Add(w.weight())
		case !p.account(w).Try(w.weight()):
			err = rpctypes.ErrGRPCRequestTooManyRequests
		}
		if err != nil {
			w.answer(state.Result{Err: err})
		} else {
			queued = append(queued, w)
		}
	}
	if len(queued) > 0 {
		p.batches.Add(batch.PaceOf(r.ctx), queued...)
	}
}

func (p *Path) account(w write) *memory.Account {
	if w.weight() <= smallWeight {
		return p.small
	}
	return p.large
}

func (p *Path) finish(w write, result state.Result) {
	p.account(w).Add(-w.weight())
	w.answer(result)
}

func (w write) answer(result state.Result) {
	*w.result = result
	if w.request.missing.Add(-1) == 0 {
		close(w.request.done)
	}
}
