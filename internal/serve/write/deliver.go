package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/apply"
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
	// cancel ends the context of the present try.
	cancel context.CancelCauseFunc
}

func (p *Path) deliver(writes []write, info batch.Info) {
	d := delivery{Path: p, Info: info, writes: writes}
	again, err := d.try()
	for again {
		again, err = d.try()
	}
	for _, w := range d.writes {
		p.finish(w, state.Result{Err: err})
	}
}

// try takes the writes to whoever leads. It reports whether it was cut short, and those that are left have had no effect.
func (d *delivery) try() (again bool, err error) {
	courier := d.opts.Courier
	ctx, cancel, timer := d.withLimit()
	defer cancel(nil)
	defer timer.Stop()
	d.cancel = cancel
	err = courier.Run(ctx, route.LeaderRequest{Here: d.propose, There: d.forward, Patience: 3 * courier.ElectionTimeout})
	return route.Refused(err) && errors.Is(context.Cause(ctx), apply.ErrSuperseded), err
}

func (d *delivery) withLimit() (context.Context, context.CancelCauseFunc, *time.Timer) {
	return withLimit(d.opts.Courier.Life, d.Opened, Limit(d.opts.Courier.ElectionTimeout), d.opts.LastLong)
}

// withLimit returns a context that its timer ends once a batch has waited for limit. Time
// counts anew after a long command, which is the batch's own or keeps it waiting.
func withLimit(parent context.Context, opened time.Time, limit time.Duration, lastLong func() time.Time) (context.Context, context.CancelCauseFunc, *time.Timer) {
	ctx, cancel := context.WithCancelCause(parent)
	return ctx, cancel, time.AfterFunc(time.Until(opened.Add(limit)), func() {
		defer cancel(context.DeadlineExceeded)
		for {
			left := min(time.Until(lastLong().Add(limit)), time.Until(opened.Add(limit+longLimit)))
			if left <= 0 || !wait.Sleep(ctx, left) {
				return
			}
		}
	})
}

func (d *delivery) propose(ctx context.Context) error {
	way, leading := d.opts.Courier.Routes.Get()
	d.returnMisdirected(way)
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
	way, _ := d.opts.Courier.Routes.Get()
	if way.Upstream != to { // a stamp must name the term of the leader that it is sent to
		return rpctypes.ErrGRPCNotLeader
	}
	d.returnMisdirected(way)
	commands := d.wanted()
	if len(commands) == 0 {
		return nil
	}
	if d.opts.Fates.Stamps() {
		return d.forwardStamped(ctx, way, commands)
	}
	results, err := d.call(ctx, to, Payload{commands: commands})
	if err != nil {
		return err
	}
	return d.settle(results)
}

func (d *delivery) call(ctx context.Context, to peer.Address, payload Payload) ([]state.Result, error) {
	d.opts.Forwarded.Add(float64(len(payload.commands)))
	reply, err := d.opts.Upstream.Forward(ctx, to, d.Pace, payload)
	if err != nil {
		return nil, err
	}
	return decodeResults(reply, len(payload.commands))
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
		if w.request.Gone() {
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

	again, answered := d.writes[:0], make([]*request, 0, 32)
	for i, w := range d.writes {
		if route.Refused(results[i].Err) {
			again, err = append(again, w), rpctypes.ErrGRPCNotLeader
		} else if d.finishUndelivered(w, results[i]) {
			answered = append(answered, w.request)
		}
	}
	for _, r := range answered {
		r.Deliver()
	}
	d.writes = again
	return err
}

// usualResultBytes has room for the result of a put.
const usualResultBytes = 40

func encodeResults(results []state.Result) (list []byte, err error) {
	list, one := make([]byte, 0, len(results)*usualResultBytes), make([]byte, 0, usualResultBytes)
	for _, result := range results {
		if one, err = result.AppendBinary(one[:0]); err != nil {
			return nil, route.ErrUnknown
		}
		list = protowire.AppendBytes(list, one)
	}
	return list, nil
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
