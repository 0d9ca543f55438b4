// Package write takes commands to the log: the same way on the leader, on the
// other voters and on read replicas. Each gathers what it is given into batches,
// and proposes a batch or passes it to the next hop.
//
// Invariants:
//  1. A write is only sent again after a definite refusal, or once the log proves that it can never be applied.
//  2. Every write that is taken gets exactly one result.
//  3. Keep-alives and logins wait for no room that other writes hold, and for no job.
//  4. The work that a leader has proposed and not applied is bounded, for every kind of command.
package write

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/ledger"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// overhead is about what a client's waiting write holds besides its bytes, and relayedOverhead another replica's.
	overhead        = 2 << 10
	relayedOverhead = 512
	// smallBytes is the most that a small write has.
	smallBytes = 7 << 10
)

// Upstream is where a batch goes from here.
type Upstream interface {
	// Propose commits commands on the leader.
	Propose(ctx context.Context, commands []state.Command) ([]state.Result, error)
	// Forward has the next hop call [Path.Serve] with the encoded payload.
	Forward(ctx context.Context, to peer.Address, pace batch.Pace, payload Payload) (reply []byte, err error)
	// FetchReply has a hop call [Path.ServeReply].
	FetchReply(ctx context.Context, from peer.Address, body []byte) ([]byte, error)
}

// File is this replica's state, by which commands are judged before they enter the log.
type File interface {
	Version() compat.Version
	// Weigh returns about the memory that applying a command takes, up to
	// MaxBatchCost more than its own, or why it must not enter the log.
	Weigh(state.Command) (size int, err error)
	// Work is [state.Command.Work].
	Work(state.Command) int64
	// TooLong reports whether a command needs a job, in a cluster that has none yet.
	TooLong(state.Command) bool
	// LastLong returns when the applier was last at a long command in such a cluster.
	LastLong() time.Time
	// Fits reports whether the applier can write so many bytes more without waiting for the flusher.
	Fits(bytes int64) bool
	// Steps plans the job's next steps, of about that much work each, once the overlay is under half full.
	Steps(ctx context.Context, count int, work int64) ([]state.Command, error)
}

// Quota says whether the file has room for more.
type Quota interface {
	// Undecided reports whether the file is full, and compaction may yet make room.
	Undecided() bool
}

// Options connects a Path to its replica.
type Options struct {
	Courier   route.Courier
	Upstream  Upstream
	Quota     Quota
	Memory    *memory.Pool
	Spacing   batch.Spacing
	File      File
	Ledger    *ledger.Ledger
	Witnesses Witnesses
	// CommitTime returns how long the disks and the distance between the voters make any commit take.
	CommitTime func() time.Duration
	// SmallJobs is for tests. One command in so many becomes a job, whatever its size, and steps start at one key.
	SmallJobs int
	// Show is told an index before any client of this replica hears of it.
	Show      func(index uint64)
	Forwarded prometheus.Counter
}

// A Path is one replica's way to the log.
type Path struct {
	opts    Options
	batches *batch.Batcher[write]
	// accounts hold the weight of the writes that are not yet answered. Large writes
	// cannot spend the share of small ones, nor those that wait for a job that of another lane.
	accounts [lanes]struct{ small, large *memory.Account }
	// heavy borrows from those for all the clients that other replicas find heavy. One of this replica's borrows for itself.
	heavy  *memory.Account
	window window
	job    jobWatch
	held   heldReplies
	// unanswered counts the calls of Commit, of the lane that waits for a job.
	unanswered atomic.Int64
	// owed counts the replies that are being held or sent.
	owed atomic.Int64
}

// write is one command on its way to the log.
type write struct {
	command  state.Command
	size     int // as weighed
	lane     lane
	drawn    bool // for a job: see Options.SmallJobs
	place    int  // in the call that last carried it
	heavy    bool // see [state.Stamp]
	account  *memory.Account
	borrower *memory.Account
	request  *request
	// outcome is the write's place among the request's.
	outcome *outcome
}

func (w write) grows() bool { return w.command.Grows() }

func (w write) renews() bool { return w.lane == renewals }

// weight counts a client's command twice, since the message that carries it on is a copy.
func (w write) weight() int64 {
	if w.request.relayed {
		return int64(w.size) + relayedOverhead
	}
	return int64(w.size+len(w.command)) + overhead
}

// A request is the writes that one caller waits for.
type request struct {
	ctx context.Context
	// relayed is set for another replica's writes, and own for the leader's. Neither has a client that will read here.
	relayed, own bool
	outcomes     []outcome
	missing      atomic.Int32
	done         chan struct{}
}

func newRequest(ctx context.Context, writes int) *request {
	r := &request{ctx: ctx, outcomes: make([]outcome, writes), done: make(chan struct{})}
	if r.missing.Store(int32(writes)); writes == 0 {
		close(r.done)
	}
	return r
}

// await reports whether the outcomes came before the caller gave up. If not, they are discarded.
func (r *request) await() bool {
	select {
	case <-r.done:
		return true
	case <-r.ctx.Done():
	}
	go func() {
		<-r.done
		for _, o := range r.outcomes {
			o.discard()
		}
	}()
	return false
}

// New returns a Path, which works for as long as its courier's replica lives.
func New(opts Options) *Path {
	p := &Path{opts: opts, heavy: opts.Memory.NewAccount()}
	for l := range lanes {
		p.accounts[l].small, p.accounts[l].large = opts.Memory.NewAccount(), opts.Memory.NewAccount()
	}
	p.window.inJob, p.window.fits = p.job.running, opts.File.Fits
	p.job.begun, p.held.byIndex = wait.NewSignal(), map[uint64]*heldReply{}
	p.batches = batch.New(opts.Spacing, p.run)
	return p
}

// Commit puts one command through the log, at the pace that ctx has. Its reply is charged to the claim of ctx.
func (p *Path) Commit(ctx context.Context, command state.Command) state.Result {
	if laneOf(command) == ordinary {
		defer p.unanswered.Add(-1)
		if p.unanswered.Add(1) > mostBehindJob && p.job.running() {
			return state.Result{Err: rpctypes.ErrGRPCRequestTooManyRequests}
		}
	}
	r := newRequest(ctx, 1)
	if p.submit(r, []state.Command{command}); !r.await() {
		return state.Result{Err: route.ErrUnknown}
	}
	result := p.complete(ctx, r.outcomes[0])
	if result.Index > r.outcomes[0].Index { // that of a job's last step
		p.opts.Show(result.Index)
	}
	return result
}

// Serve commits the commands that another replica has forwarded, and returns their results.
func (p *Path) Serve(ctx context.Context, body []byte) ([]byte, error) {
	commands, err := peer.SplitList[state.Command](body)
	if err != nil || len(commands) == 0 {
		return nil, err
	}
	r := newRequest(ctx, len(commands))
	r.relayed = true
	p.submit(r, commands)
	<-r.done
	return p.encodeOutcomes(ctx, commands, r.outcomes), nil
}

// Drain returns once every write has its result. It is for shutting down.
func (p *Path) Drain() { p.batches.Wait() }

func (p *Path) submit(r *request, commands []state.Command) {
	if taken := p.take(r, commands); len(taken) > 0 {
		p.batches.Add(batch.PaceOf(r.ctx), taken...)
	}
}

// take makes writes of commands. It refuses those that not every replica could apply, and those that
// find the queue's share of memory spent. Keep-alives and the leader's own never do: their own batching bounds them.
func (p *Path) take(r *request, commands []state.Command) []write {
	taken, client := make([]write, 0, len(commands)), memory.ClaimOf(r.ctx).Account()
	for i, command := range commands {
		size, err := p.opts.File.Weigh(command)
		w := write{command: command, size: size, lane: laneOf(command), request: r, outcome: &r.outcomes[i]}
		w.drawn = p.opts.SmallJobs > 0 && rand.IntN(p.opts.SmallJobs) == 0
		w.borrower, w.heavy = client, client.BorrowsMuch()
		if stamp, _ := command.Stamp(); stamp.Heavy {
			w.borrower = p.heavy
		}
		switch w.account = p.account(w); {
		case err != nil:
		case command.KeepsLeases() || r.own:
			w.account.AddFor(w.borrower, w.weight())
		case !w.account.TryFor(w.borrower, w.weight()):
			err = rpctypes.ErrGRPCRequestTooManyRequests
		}
		if err != nil {
			w.answer(failed(err))
		} else {
			taken = append(taken, w)
		}
	}
	return taken
}

func (p *Path) account(w write) *memory.Account {
	if w.size <= smallBytes {
		return p.accounts[w.lane].small
	}
	return p.accounts[w.lane].large
}

func (p *Path) finish(w write, o outcome) {
	w.account.AddFor(w.borrower, -w.weight())
	w.answer(o)
}

func (w write) answer(o outcome) {
	*w.outcome = o
	if w.request.missing.Add(-1) == 0 {
		close(w.request.done)
	}
}
