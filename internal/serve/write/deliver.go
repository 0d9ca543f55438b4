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
	// Keep-alives must not wait for the leader's window or quota, nor share a reply with writes that do.
	if way, _ := p.opts.Courier.Routes.Get(); !way.Leading || p.window.crowded() || p.opts.Quota.Undecided() {
		if leases, others := partLeases(writes); len(leases) > 0 && len(others) > 0 {
			var apart sync.WaitGroup
			defer apart.Wait()
			apart.Go(func() { p.deliver(leases, info) })
			writes = others
		}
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

func partLeases(writes []write) (leases, others []write) {
	if !slices.ContainsFunc(writes, write.keepsLeases) {
		return nil, writes
	}
	for _, w := range writes {
		if w.keepsLeases() {
			leases = append(leases, w)
		} else {
			others = append(others, w)
		}
	}
	return leases, others
}

// A delivery is one batch, from its start until each of its writes has a result.
type delivery struct {
	*Path
	batch.Info
	// writes are those that have none yet.
	writes []write
}

func (p *Path) deliver(writes []write, info batch.Info) {
	courier, d := p.opts.Courier, delivery{p, info, writes}
	ctx, cancel := withLimit(courier.Life, info.Opened, Limit(courier.ElectionTimeout), p.opts.LastLong)
	defer cancel()
	err := courier.Run(ctx, route.Errand{Here: d.propose, There: d.forward, Patience: 3 * courier.ElectionTimeout})
	for _, w := range d.writes {
		p.finish(w, state.Result{Err: err})
	}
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

func (d *delivery) propose(ctx context.Context) error {
	_, leading := d.opts.Courier.Routes.Get()
	leave, err := d.window.enter(leading, d.writes, d.Opened)
	if err != nil {
		return err
	}
	defer leave()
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
	return awaitOutsideLog(leading, d.Opened, quota.AwaitDecision)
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
