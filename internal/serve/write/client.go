package write

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/fair"
	"github.com/swapline/swapline/internal/state"
)

// A Caller waits for one write with no goroutine. None of its methods may block.
type Caller interface {
	// Gone reports whether it has given up.
	Gone() bool
	// Context is asked for if the reply needs a wait. That is charged to its claim.
	Context() context.Context
	// Answer is called once, and then Deliver. Answers that are delivered together can share a write to their socket.
	Answer(proto.Message, error)
	Deliver()
}

// Commit puts one command through the log, at the pace that ctx has. Its reply is charged to the claim of ctx.
func (p *Path) Commit(ctx context.Context, command state.Command) state.Result {
	return p.commitFor(ctx, client, command)
}

// CommitUnseen is Commit for background work, whose result no client sees. It leaves the high-water mark alone.
// Otherwise a replica that is cut off between the reply and the entry would refuse serializable reads all that time.
func (p *Path) CommitUnseen(ctx context.Context, command state.Command) state.Result {
	return p.commitFor(ctx, upkeep, command)
}

func (p *Path) commitFor(ctx context.Context, from source, command state.Command) state.Result {
	if !p.admit(command) {
		return state.Result{Err: refusal.TooMany(refusal.Writes)}
	}
	defer p.dismiss(command)
	r := newRequest(ctx, 1)
	r.source = from
	for _, w := range p.take(r, []state.Command{command}) {
		p.enqueue(batch.PaceOf(ctx), fair.UserOf(ctx), w)
	}
	if !r.await() {
		return state.Result{Err: route.ErrUnknown}
	}
	return p.conclude(ctx, r.outcomes[0])
}

// Start is Commit for a client's command that names only single keys, and nests no transaction.
// It never blocks: the command joins a batch, and caller is answered later. account is that of the client's connection.
func (p *Path) Start(pace batch.Pace, account *memory.Account, user string, command state.Command, caller Caller) {
	err := p.enqueueFor(pace, account, user, write{command: command, caller: caller})
	if err == nil {
		return
	}
	caller.Answer(nil, err)
	caller.Deliver()
}

// enqueueFor counts a write against the limits and queues it, or returns its refusal.
func (p *Path) enqueueFor(pace batch.Pace, account *memory.Account, user string, w write) error {
	if !p.admit(w.command) {
		return refusal.TooMany(refusal.Writes)
	}
	if err := p.weigh(&w, account, user); err != nil {
		p.dismiss(w.command)
		return err
	}
	p.enqueue(pace, user, w)
	return nil
}

// Gather calls burst, during which the writes that are started begin no batch unless they are prompt.
func (p *Path) Gather(burst func()) { p.batches.Gather(burst) }

// admit counts a command of this replica's until dismiss, or reports that there are too many.
func (p *Path) admit(command state.Command) bool {
	if laneOf(command) != ordinary {
		return true
	}
	if n := p.unanswered.Add(1); n > mostUnanswered || n > mostBehindJob && (p.job.running() || p.queue.Throttling()) {
		p.dismiss(command)
		return false
	}
	return true
}

func (p *Path) dismiss(command state.Command) {
	if laneOf(command) == ordinary {
		p.unanswered.Add(-1)
	}
}

// conclude completes an outcome for a client of this replica.
func (p *Path) conclude(ctx context.Context, o outcome) state.Result {
	result := p.complete(ctx, o)
	if result.Index > o.Index { // that of a job's last step
		p.opts.Show(result.Index)
	}
	return result
}

func (p *Path) answer(caller Caller, command state.Command, result *state.Result) {
	p.dismiss(command)
	caller.Answer(result.Message(), result.Err)
}

// answerLater gives a goroutine to an outcome that is incomplete.
func (p *Path) answerLater(caller Caller, command state.Command, o outcome) {
	go func() {
		result := p.conclude(caller.Context(), o)
		p.answer(caller, command, &result)
		caller.Deliver()
	}()
}
