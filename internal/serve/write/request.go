package write

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
)

// A Caller waits for writes without a goroutine. None of its methods may block.
type Caller interface {
	// Gone reports whether it has given up. Its writes are then dropped, unless they have left.
	Gone() bool
	// Answer is called once, with a result for each write.
	Answer([]state.Result)
	// Deliver follows, once the rest of the batch is answered. So replies can share a system call.
	Deliver()
}

// A request is the writes that one caller waits for.
type request struct {
	Caller
	// relayed is set for another replica's writes, whose clients will not read here.
	relayed bool
	missing atomic.Int32
	results []state.Result
	// only saves a request of one write an allocation.
	only [1]state.Result
}

// Submit puts one command through the log. It does not block, unless the command [state.Command.Expands].
func (p *Path) Submit(pace batch.Pace, command state.Command, caller Caller) {
	r := &request{Caller: caller}
	r.results = r.only[:]
	p.submit(r, pace, []state.Command{command})
}

// Commit is Submit for a caller that waits, at the pace that ctx has.
func (p *Path) Commit(ctx context.Context, command state.Command) state.Result {
	w := &waiter{ctx: ctx, done: make(chan struct{})}
	p.Submit(batch.PaceOf(ctx), command, w)
	select {
	case <-w.done:
		return w.result
	case <-ctx.Done():
		return state.Result{Err: route.ErrUnknown}
	}
}

type waiter struct {
	ctx    context.Context
	result state.Result
	done   chan struct{}
}

func (w *waiter) Gone() bool                    { return w.ctx.Err() != nil }
func (w *waiter) Answer(results []state.Result) { w.result = results[0] }
func (w *waiter) Deliver()                      { close(w.done) }

// Serve commits the commands that another replica has forwarded, and answers with their results. It does not block.
func (p *Path) Serve(ctx context.Context, body []byte, answer peer.Answer) {
	commands, err := peer.SplitList[state.Command](body)
	if err != nil || len(commands) == 0 {
		answer(nil, err)
		return
	}
	r := &request{Caller: &forwarder{ctx, answer}, relayed: true, results: make([]state.Result, len(commands))}
	if slices.ContainsFunc(commands, state.Command.Expands) { // weighing it reads the file
		p.weighing.Go(func() { p.submit(r, batch.PaceOf(ctx), commands) })
	} else {
		p.submit(r, batch.PaceOf(ctx), commands)
	}
}

// A forwarder is a replica that has passed writes on to this one.
type forwarder struct {
	ctx    context.Context
	answer peer.Answer
}

func (f *forwarder) Gone() bool                    { return f.ctx.Err() != nil }
func (f *forwarder) Answer(results []state.Result) { f.answer(encodeResults(results)) }
func (f *forwarder) Deliver()                      {}

// answer gives a write its result, and reports whether that completed its request.
func (w write) answer(result state.Result) bool {
	*w.result = result
	if w.request.missing.Add(-1) > 0 {
		return false
	}
	w.request.Answer(w.request.results)
	return true
}
