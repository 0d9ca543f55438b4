package write

// A forwarded batch is stamped with an ID and with the part of the log in which it may be proposed.
// If its reply is lost, the log decides (see package ledger): a command that is there gets its
// result, and one that never can be is sent again. Only the replica that stamped a command does that.

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/ledger"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// Witnesses are the replicas whose appliers may have met a batch: this one, and its peers.
type Witnesses interface {
	// Committed returns a recent index that is known to be committed.
	Committed() uint64
	// Trusted reports whether anything may be answered from this replica's state.
	Trusted() bool
	// AskFate has a peer call [Path.ServeFate].
	AskFate(ctx context.Context, witness peer.Address, question []byte) ([]byte, error)
}

// ServeFate answers [peer.CallFate].
func (p *Path) ServeFate(_ context.Context, body []byte) ([]byte, error) {
	question, err := ledger.DecodeQuestion(body)
	if err != nil || !p.opts.Witnesses.Trusted() {
		return nil, err
	}
	return p.opts.Ledger.Answer(question).Encode(), nil
}

// untilFound returns a context for a call about an attempt. Once the route changes the callee may
// never answer, so the log is consulted beside the call. The context ends if that has the answer first.
func (p *Path) untilFound(ctx, valid context.Context, attempt *ledger.Attempt, found func() bool) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(valid, func() {
		if p.investigate(ctx, attempt, found) {
			cancel()
		}
	})
	return ctx, func() {
		stop()
		cancel()
	}
}

// investigate gathers what this replica and its peers find of an attempt, until that is enough or ctx ends.
func (p *Path) investigate(ctx context.Context, attempt *ledger.Attempt, enough func() bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.question(ctx, attempt)
	for !enough() {
		if !wait.Sleep(ctx, fatePoll) {
			return false
		}
	}
	return p.opts.Witnesses.Trusted()
}

// question sees to it that an attempt's scope ends, and then asks one peer after another. This replica's applier is usually quicker.
func (p *Path) question(ctx context.Context, attempt *ledger.Attempt) {
	for wait.Sleep(ctx, fatePoll) && !p.endScope(ctx, attempt.Scope) {
	}
	routes := p.opts.Forwarder.Routes
	for wait.Sleep(ctx, askPause) {
		if peers := routes.Peers(); len(peers) > 0 {
			call, cancel := context.WithTimeout(ctx, askLimit+routes.RoundTrip())
			witness := peers[attempt.NextTurn()%len(peers)]
			if reply, err := p.opts.Witnesses.AskFate(call, witness, attempt.Encode()); err == nil {
				found := ledger.DecodeFindings(reply)
				found.From = witness
				attempt.Learn(found)
			}
			cancel()
		}
	}
}

// endScope reports whether a scope is over, or soon will be: a later term has a leader, or its own has committed a marker.
func (p *Path) endScope(ctx context.Context, scope state.Scope) bool {
	way, valid := p.opts.Forwarder.Routes.Get()
	if way.Leader != 0 && way.Term > scope.Term {
		return true
	}
	ctx, stop := during(ctx, valid)
	defer stop()
	r := newRequest(ctx, 1)
	r.source = own
	d := delivery{Path: p, Info: batch.Info{Opened: time.Now()}, writes: p.take(r, []state.Command{state.Close(scope)})}
	d.run(ctx)
	open, refused := r.outcomes[0].OpenScope()
	return r.outcomes[0].Err == nil || refused && open.Term > scope.Term
}
