package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

const (
	// writeSpacing is how long a write may wait to share a message and a sync.
	writeSpacing = time.Millisecond
	// relaxedWriteSpacing is that wait on the leader, for a client that writes now and then.
	relaxedWriteSpacing = 5 * time.Millisecond
	// writeLimit, plus two election timeouts, is when a write's outcome becomes unknown.
	writeLimit = 5 * time.Second
	// maxWriteBytes bounds the writes in progress: about a second of what a
	// cluster can take. Each counts for writeOverhead more than its bytes.
	maxWriteBytes = 96 << 20
	writeOverhead = 1 << 10
	// maxCallBytes bounds one call's share of a batch.
	maxCallBytes = 4 << 20
)

// write is one command on its way to the log.
type write struct {
	ctx     context.Context
	command state.Command
	done    func(state.Result)
	// relayed is set for another replica's write, whose client will not read here.
	relayed bool
	// size is about the memory that applying it takes, up to maxBatchCost more than its own.
	size int
}

// Write commits any request that state.Apply knows, and returns its reply.
func (r *Replica) Write(ctx context.Context, c state.Credential, req proto.Message) (proto.Message, error) {
	if _, enables := req.(*pb.AuthEnableRequest); enables {
		if err := r.mayEnableAuth(ctx); err != nil {
			return nil, err
		}
	}
	command, err := state.Request(c, req)
	if err != nil {
		return nil, err
	}
	command.Bound(r.store.Version())
	if command.Grows() {
		if !r.throttle.begin(time.Now()) {
			r.metrics.throttledWrites.Inc()
			return nil, rpctypes.ErrGRPCRequestTooManyRequests
		}
		defer r.throttle.end()
	}
	result := r.commit(ctx, command)
	if compact, ok := req.(*pb.CompactionRequest); ok && compact.Physical && result.Err == nil {
		if r.store.Backend.AwaitSwept(ctx, compact.Revision) != nil {
			return nil, errUnknown
		}
	}
	return result.Reply, result.Err
}

// commit puts one command through the log.
func (r *Replica) commit(ctx context.Context, command state.Command) state.Result {
	outcome := make(chan state.Result, 1)
	r.submit(batch.PaceOf(ctx), write{ctx: ctx, command: command, done: func(result state.Result) { outcome <- result }})
	select {
	case result := <-outcome:
		return result
	case <-ctx.Done():
		return state.Result{Err: errUnknown}
	}
}

// submit queues writes. It refuses those that not every replica could apply, and
// those that find the queue full. Keep-alives and expiries never find it full:
// their own batching bounds them.
func (r *Replica) submit(pace batch.Pace, writes ...write) {
	queued := writes[:0]
	for _, w := range writes {
		var err error
		w.size, err = weigh(w.command, r.store)
		if r.writeBytes.Add(w.weight()) > r.writeBudget && !w.keepsLeases() && err == nil {
			err = rpctypes.ErrGRPCRequestTooManyRequests
		}
		if err != nil {
			r.finish(w, state.Result{Err: err})
		} else {
			queued = append(queued, w)
		}
	}
	r.writes.Add(pace, queued...)
}

func (w write) grows() bool { return w.command.Grows() }

func (w write) keepsLeases() bool { return w.command.KeepsLeases() }

func (w write) weight() int64 { return int64(w.size) + writeOverhead }

func (r *Replica) finish(w write, result state.Result) {
	r.writeBytes.Add(-w.weight())
	w.done(result)
}

// runWrites commits a batch, here or through the next hop.
func (r *Replica) runWrites(writes []write, info batch.Info) {
	if n := fitting(writes); n < len(writes) {
		r.writes.Add(batch.Prompt, writes[n:]...)
		writes = writes[:n]
	}
	// Keep-alives must not wait for the leader's window or quota, nor share a reply with writes that do.
	if !r.leading() || r.window.crowded() || r.quota.Undecided() {
		if leases, others := partLeases(writes); len(leases) > 0 && len(others) > 0 {
			var apart sync.WaitGroup
			defer apart.Wait()
			apart.Go(func() { r.deliverWrites(leases, info) })
			writes = others
		}
	}
	r.deliverWrites(writes, info)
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

func (r *Replica) deliverWrites(writes []write, info batch.Info) {
	ctx, cancel := context.WithDeadline(r.life, info.Opened.Add(writeLimit+2*r.config.ElectionTimeout))
	defer cancel()
	attempt := func(send func([]state.Command) ([]state.Result, error)) (err error) {
		writes, err = r.attempt(writes, send)
		return err
	}
	err := r.run(ctx, errand{
		patience: 3 * r.config.ElectionTimeout,
		here: func(ctx context.Context) error {
			_, valid := r.routes.Get()
			leave, err := r.window.enter(valid, writes, info.Opened)
			if err != nil {
				return err
			}
			defer leave()
			if err := r.awaitQuota(valid, writes, info.Opened); err != nil {
				return err
			}
			return attempt(func(commands []state.Command) ([]state.Result, error) { return r.node.Propose(ctx, commands) })
		},
		there: func(ctx context.Context, to peer.Address) error {
			return attempt(func(commands []state.Command) ([]state.Result, error) {
				return r.forwardWrites(ctx, to, info.Pace, commands)
			})
		},
	})
	for _, w := range writes {
		r.finish(w, state.Result{Err: err})
	}
}

// awaitQuota holds back a batch that would add to a full file, until compaction
// has made room or the alarm is raised. It waits no longer than for the window.
func (r *Replica) awaitQuota(leading context.Context, writes []write, opened time.Time) error {
	if !r.quota.Undecided() || !slices.ContainsFunc(writes, write.grows) || slices.ContainsFunc(writes, write.keepsLeases) {
		return nil
	}
	return awaitOutsideLog(leading, opened, r.quota.AwaitDecision)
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

// attempt sends the writes that are still wanted, and returns those that have no outcome yet.
func (r *Replica) attempt(writes []write, send func([]state.Command) ([]state.Result, error)) ([]write, error) {
	commands := make([]state.Command, 0, len(writes))
	writes = slices.DeleteFunc(writes, func(w write) bool {
		if w.ctx.Err() != nil {
			r.finish(w, state.Result{Err: errUnknown})
			return true
		}
		commands = append(commands, w.command)
		return false
	})
	if len(writes) == 0 {
		return nil, nil
	}
	results, err := send(commands)
	if err != nil {
		return writes, err
	}
	// A client that goes on to read or watch here must find its write.
	var newest uint64
	for i, w := range writes {
		if !w.relayed {
			newest = max(newest, results[i].Index)
		}
	}
	r.reads.ShowIndex(newest)

	again := writes[:0]
	for i, w := range writes {
		if refused(results[i].Err) {
			again, err = append(again, w), raftnode.ErrNotLeader
		} else {
			r.finish(w, results[i])
		}
	}
	return again, err
}

func (r *Replica) forwardWrites(ctx context.Context, to peer.Address, pace batch.Pace, commands []state.Command) ([]state.Result, error) {
	r.metrics.forwardedWrites.Add(float64(len(commands)))
	reply, err := r.network.Call(ctx, to, peer.CallWrite, peer.AppendList(r.callHeader(pace), commands))
	if err != nil {
		return nil, err
	}
	encoded, err := peer.SplitList[[]byte](reply)
	if err != nil || len(encoded) != len(commands) {
		return nil, errUnknown
	}
	results := make([]state.Result, len(commands))
	for i := range results {
		if results[i].UnmarshalBinary(encoded[i]) != nil {
			return nil, errUnknown
		}
	}
	return results, nil
}
