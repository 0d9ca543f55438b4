package write

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// maxCallBytes bounds one call's share of a batch.
const maxCallBytes = 4 << 20

// run commits a batch, here or through the next hop.
func (p *Path) run(writes []write, info batch.Info) {
	if n := fitting(writes); n < len(writes) {
		p.batches.Add(batch.Prompt, writes[n:]...)
		writes = writes[:n]
	}
	p.deliver(writes, info)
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
	// writes are those that have none yet.
	writes []write
	// apart delivers the keep-alives that have left the batch.
	apart sync.WaitGroup
}

// partLeases lets the batch's keep-alives go ahead, and reports whether any have left it. They
// must not wait for the leader's window or quota, nor share a reply with writes that do.
func (d *delivery) partLeases() bool {
	if !slices.ContainsFunc(d.writes, write.keepsLeases) || !slices.ContainsFunc(d.writes, write.ordinary) {
		return false
	}
	leases := slices.DeleteFunc(slices.Clone(d.writes), write.ordinary)
	d.writes = slices.DeleteFunc(d.writes, write.keepsLeases)
	d.apart.Go(func() { d.deliver(leases, d.Info) })
	return true
}

func (p *Path) deliver(writes []write, info batch.Info) {
	courier, d := p.opts.Courier, delivery{Path: p, Info: info, writes: writes}
	defer d.apart.Wait()
	ctx, cancel := p.WithLimit(courier.Life, info.Opened)
	defer cancel()
	err := courier.Run(ctx, route.Errand{Here: d.propose, There: d.forward, Patience: 3 * courier.ElectionTimeout})
	for _, w := range d.writes {
		p.finish(w, state.Result{Err: err})
	}
}

// WithLimit returns a context that ends when the outcome of a command, given at that time, counts as unknown.
func (p *Path) WithLimit(parent context.Context, given time.Time) (_ context.Context, stop func()) {
	return withLimit(parent, given, Limit(p.opts.Courier.ElectionTimeout), p.opts.Applier.LastLong)
}

// withLimit returns a context that ends once a batch has waited for limit. Time
// counts anew after a long command, which is the batch's own or keeps it waiting.
func withLimit(parent context.Context, opened time.Time, limit time.Duration, lastLong func() time.Time) (_ context.Context, stop func()) {
	ctx, cancel := context.WithDeadline(parent, opened.Add(limit+longLimit))
	timer := time.AfterFunc(time.Until(opened.Add(limit)), func() {
		defer cancel()
		for {
			if left := time.Until(lastLong().Add(limit)); left <= 0 || !wait.Sleep(ctx, left) {
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// propose commits the batch, in several pieces if it is too much work for one.
func (d *delivery) propose(ctx context.Context) error {
	way, leading := d.opts.Courier.Routes.Get()
	if !way.Leading {
		return rpctypes.ErrGRPCNotLeader
	}
	if d.opts.Quota.Undecided() || slices.ContainsFunc(d.writes, write.wide) {
		d.partLeases()
	}
	for len(d.writes) > 0 {
		count, cost := nextPiece(d.writes, d.opts.Work)
		switch {
		case d.window.tryEnter(cost):
		case d.partLeases():
			continue
		case d.writes[0].keepsLeases():
			cost = 0
		default:
			if err := d.window.enter(leading, cost, d.Opened); err != nil {
				return err
			}
		}
		rest := d.writes[count:]
		d.writes = d.writes[:count]
		err := d.proposeAll(ctx, leading)
		d.window.leave(cost)
		if d.writes = append(d.writes, rest...); err != nil {
			return err
		}
	}
	return nil
}

func (d *delivery) proposeAll(ctx, leading context.Context) error {
	if err := d.awaitQuota(leading); err != nil {
		return err
	}
	commands := d.wanted()
	if len(commands) == 0 {
		return nil
	}
	results, err := d.opts.Upstream.Propose(ctx, commands)
	if err != nil {
		return err
	}
	return d.settle(results)
}

func (d *delivery) forward(ctx context.Context, to peer.Address) error {
	d.partLeases()
	commands := d.wanted()
	if len(commands) == 0 {
		return nil
	}
	d.opts.Forwarded.Add(float64(len(commands)))
	reply, err := d.opts.Upstream.Forward(ctx, to, d.Pace, commands)
	if err != nil {
		return err
	}
	results, err := decodeResults(reply, len(commands))
	if err != nil {
		return err
	}
	return d.settle(results)
}

// awaitQuota holds back a batch that would add to a full file, until compaction
// has made room or the alarm is raised. It waits no longer than for the window.
func (d *delivery) awaitQuota(leading context.Context) error {
	quota := d.opts.Quota
	if !quota.Undecided() || !slices.ContainsFunc(d.writes, write.grows) || slices.ContainsFunc(d.writes, write.keepsLeases) {
		return nil
	}
	return d.window.awaitOutsideLog(leading, d.Opened, quota.AwaitDecision)
}

// wanted drops the writes whose callers have given up, and returns the others' commands.
func (d *delivery) wanted() []state.Command {
	commands := make([]state.Command, 0, len(d.writes))
	d.writes = slices.DeleteFunc(d.writes, func(w write) bool {
		if w.request.ctx.Err() != nil {
			d.finish(w, state.Result{Err: route.ErrUnknown})
			return true
		}
		commands = append(commands, w.command)
		return false
	})
	return commands
}

// settle gives each write its result, but keeps those that were refused for another attempt.
func (d *delivery) settle(results []state.Result) (err error) {
	// A client that goes on to read or watch here must find its write.
	var newest uint64
	for i, w := range d.writes {
		if !w.request.relayed {
			newest = max(newest, results[i].Index)
		}
	}
	d.opts.Show(newest)

	again := d.writes[:0]
	for i, w := range d.writes {
		if route.Refused(results[i].Err) {
			again, err = append(again, w), rpctypes.ErrGRPCNotLeader
		} else {
			d.finish(w, results[i])
		}
	}
	d.writes = again
	return err
}

func encodeResults(results []state.Result) (_ []byte, err error) {
	encoded := make([][]byte, len(results))
	for i, result := range results {
		if encoded[i], err = result.AppendBinary(nil); err != nil {
			return nil, route.ErrUnknown
		}
	}
	return peer.AppendList(nil, encoded), nil
}

func decodeResults(reply []byte, count int) ([]state.Result, error) {
	encoded, err := peer.SplitList[[]byte](reply)
	if err != nil || len(encoded) != count {
		return nil, route.ErrUnknown
	}
	results := make([]state.Result, count)
	for i := range results {
		if results[i].UnmarshalBinary(encoded[i]) != nil {
			return nil, route.ErrUnknown
		}
	}
	return results, nil
}
