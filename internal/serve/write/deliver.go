package write

import (
	"context"
	"errors"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/ledger"
)

// maxCallBytes bounds one call's share of a batch.
const maxCallBytes = 4 << 20

// run commits a batch, here or through the next hop.
func (p *Path) run(writes []write, info batch.Info) {
	if n := fitting(writes); n < len(writes) {
		p.batches.Add(batch.Prompt, writes[n:]...)
		writes = writes[:n]
	}
	d := delivery{Path: p, Info: info, writes: writes}
	d.run(p.opts.Courier.Life)
}

// fitting returns how many of the writes go in one call.
func fitting(writes []write) int {
	size := 0
	for i, w := range writes {
		if size += w.size; size > maxCallBytes && i > 0 {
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
	// apart delivers the lanes that have left the batch.
	apart sync.WaitGroup
	// offered is the scope that the leader has named, in refusing this replica's.
	offered state.Scope
}

// part gives each lane of the batch a delivery of its own, and reports whether there were several.
func (d *delivery) part() (parted bool) {
	for {
		other := slices.IndexFunc(d.writes, func(w write) bool { return w.lane != d.writes[0].lane })
		if other < 0 {
			return parted
		}
		leaving, own := d.writes[other].lane, &delivery{Path: d.Path, Info: d.Info, rank: d.rank}
		d.writes = slices.DeleteFunc(d.writes, func(w write) bool {
			if w.lane == leaving {
				own.writes = append(own.writes, w)
			}
			return w.lane == leaving
		})
		d.apart.Go(func() { own.run(d.opts.Courier.Life) })
		parted = true
	}
}

// run returns once each write has its outcome.
func (d *delivery) run(ctx context.Context) {
	defer d.apart.Wait()
	ctx, cancel := withLimit(ctx, d.Opened, d.limit(), d.lastJob)
	defer cancel()
	var err error
	if courier := d.opts.Courier; d.rank == byAge {
		err = courier.Run(ctx, route.Errand{Here: d.propose, There: d.forward, Patience: 3 * courier.ElectionTimeout})
	} else {
		err = d.propose(ctx)
	}
	d.fail(d.writes, err)
}

func (p *Path) fail(writes []write, err error) {
	for _, w := range writes {
		p.finish(w, failed(err))
	}
}

// dropAbandoned drops the writes whose callers have given up.
func (d *delivery) dropAbandoned() {
	d.writes = slices.DeleteFunc(d.writes, func(w write) bool {
		gone := w.request.ctx.Err() != nil
		if gone {
			d.finish(w, failed(route.ErrUnknown))
		}
		return gone
	})
}

// settle gives each write its result, but keeps those that were refused for another attempt.
// The results are from a hop, or else from the log. attempt is set if this replica has stamped them.
func (d *delivery) settle(results []state.Result, hop *peer.Address, attempt *ledger.Attempt) (err error) {
	// A client that goes on to read or watch here must find its write.
	var newest uint64
	for i, w := range d.writes {
		if !w.request.relayed && !w.request.own {
			newest = max(newest, results[i].Index)
		}
	}
	d.opts.Show(newest)

	again := d.writes[:0]
	for i, w := range d.writes {
		result := &results[i]
		switch open, misfit := result.OpenScope(); {
		case result.Err == nil:
			d.finish(w, outcome{Result: *result})
		case misfit && !w.command.Stamped():
			d.offered = open
			fallthrough
		case route.Refused(result.Err):
			again, err = append(again, w), rpctypes.ErrGRPCNotLeader
		case errors.Is(result.Err, state.ErrBehindJob):
			w.lane = ordinary // even a grant, if its ID is the one that is expiring
			again = append(again, w)
		case errors.Is(result.Err, errReplyHeld):
			d.finish(w, outcome{*result, w.remoteReply(hop, attempt)})
		default:
			d.finish(w, outcome{Result: *result})
		}
	}
	d.writes = again
	return err
}
