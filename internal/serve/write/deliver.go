package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/ledger"
	"github.com/swapline/swapline/internal/state"
)

// maxCallBytes bounds one call's share of a batch.
const maxCallBytes = 4 << 20

// run commits a batch, here or through the next hop.
func (p *Path) run(writes []write, info batch.Info) {
	if n := fitting(writes); n < len(writes) {
		p.batches.Add(batch.Prompt, writes[n:]...)
		writes = writes[:n]
	}
	for i := range writes {
		if w := &writes[i]; w.source == client {
			w.rewrite = p.opts.File.AsRewrite(w.command)
		}
	}
	d := delivery{Path: p, Info: info, writes: writes}
	d.run(p.opts.Forwarder.Life)
}

// fitting returns how many of the writes go in one call.
func fitting(writes []write) int {
	size := 0
	for i := range writes {
		if size += writes[i].size; size > maxCallBytes && i > 0 {
			return i
		}
	}
	return len(writes)
}

// A delivery is one batch, from its start until each of its writes has a result.
type delivery struct {
	*Path
	batch.Info
	rank rank
	// writes are those that have none yet.
	writes []write
	// apart delivers the writes that have left the batch.
	apart sync.WaitGroup
	// answered are the callers whose answers are not yet delivered.
	answered []Caller
	// offered is the scope that the leader has named, in refusing this replica's.
	offered state.Scope
}

// part gives a delivery of their own to the writes of each lane and each deadline, and reports whether there were
// several. So no write is refused early, or answered late, for sharing a batch with a flood.
func (d *delivery) part() (parted bool) {
	for {
		other := slices.IndexFunc(d.writes, func(w write) bool { return w.course() != d.writes[0].course() })
		if other < 0 {
			return parted
		}
		course := d.writes[other].course()
		var leaving []write
		d.writes = slices.DeleteFunc(d.writes, func(w write) bool {
			if w.course() == course {
				leaving = append(leaving, w)
			}
			return w.course() == course
		})
		d.deliverApart(leaving)
		parted = true
	}
}

// deliverApart starts a delivery of their own for writes that leave the batch.
func (d *delivery) deliverApart(writes []write) {
	own := &delivery{Path: d.Path, Info: d.Info, rank: d.rank, writes: writes}
	d.apart.Go(func() { own.run(d.opts.Forwarder.Life) })
}

// run returns once each write has its outcome.
func (d *delivery) run(ctx context.Context) {
	defer d.apart.Wait()
	ctx, cancel := withLimit(ctx, d.Opened, d.limit(), d.lastJob)
	defer cancel()
	var err error
	if forwarder := d.opts.Forwarder; d.rank == byAge {
		err = forwarder.Run(ctx, route.Request{Here: d.propose, There: d.forward, Timeout: 3 * forwarder.ElectionTimeout})
	} else {
		err = d.propose(ctx)
	}
	d.fail(d.writes, err)
}

// finish gives a write its outcome. A caller hears it only at the next deliver.
func (d *delivery) finish(w *write, o outcome) {
	w.account.AddFor(w.borrower, -w.weight())
	d.queue.Leave(w.ticket, o.Index > 0)
	switch {
	case w.caller == nil:
		w.request.answer(w.slot, o)
	case o.incomplete():
		d.answerLater(w.caller, w.command, o)
	default:
		d.answer(w.caller, w.command, &o.Result)
		if d.answered == nil {
			d.answered = make([]Caller, 0, len(d.writes))
		}
		d.answered = append(d.answered, w.caller)
	}
}

func (d *delivery) deliver() {
	d.queue.Serve()
	for _, caller := range d.answered {
		caller.Deliver()
	}
	d.answered = d.answered[:0]
}

func (d *delivery) fail(writes []write, err error) {
	for i := range writes {
		d.finish(&writes[i], failed(err))
	}
	d.deliver()
}

// dropAbandoned drops the writes whose clients have given up.
func (d *delivery) dropAbandoned() {
	askCallers := time.Since(d.Opened) > freshTime // that takes a lock for each
	d.writes = slices.DeleteFunc(d.writes, func(w write) bool {
		gone := w.request != nil && w.request.ctx.Err() != nil ||
			(askCallers || w.waited > 0) && w.caller != nil && w.caller.Gone()
		if gone {
			d.finish(&w, failed(route.ErrUnknown))
		}
		return gone
	})
	d.deliver()
}

// settle gives each write its result, but keeps those that were refused for another attempt.
// The results are from a hop, or else from the log. attempt is set if this replica has stamped them.
func (d *delivery) settle(results []state.Result, hop *peer.Address, attempt *ledger.Attempt) (err error) {
	// A client that goes on to read or watch here must find its write.
	var newest uint64
	for i := range d.writes {
		if d.writes[i].source == client {
			newest = max(newest, results[i].Index)
		}
	}
	d.opts.Show(newest)

	again := d.writes[:0]
	for i := range d.writes {
		w, result := &d.writes[i], &results[i]
		switch open, misfit := result.OpenScope(); {
		case result.Err == nil:
			d.finish(w, outcome{Result: *result})
		case misfit && !w.command.Stamped():
			d.offered = open
			fallthrough
		case route.Refused(result.Err):
			again, err = append(again, *w), rpctypes.ErrGRPCNotLeader
		case w.rewrite != nil && state.RefusesRewrite(result.Err):
			w.rewrite = nil
			again, err = append(again, *w), rpctypes.ErrGRPCNotLeader // a definite refusal, on which the batch goes again
		case errors.Is(result.Err, state.ErrBehindJob):
			w.lane = ordinary // even a grant, if its ID is the one that is expiring
			again = append(again, *w)
		case errors.Is(result.Err, errReplyHeld):
			d.finish(w, outcome{*result, w.remoteReply(hop, attempt)})
		default:
			d.finish(w, outcome{Result: *result})
		}
	}
	d.writes = again
	d.deliver()
	return err
}
