package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// detourPoll is how often keep-alives that are waiting ask whether their way is blocked.
	detourPoll = 50 * time.Millisecond
	// detourPatience, beyond what any commit takes, is how long one way to the leader has before the next is tried too.
	// A forecast comes sooner.
	detourPatience = 300 * time.Millisecond
)

// A detour takes a member's keep-alives through another member while its own link to the leader
// is broken. The straight way is tried meanwhile, so a needless detour costs only a second renewal.
type detour struct {
	renewals
	// straight counts the batches that went straight to the leader, and were answered.
	straight atomic.Uint64
}

// HasDetour reports whether this member's keep-alives can reach a leader through another.
func (r *Replica) HasDetour() bool { return r.mayDetour() && r.health.PeerInTouch() }

func (r *Replica) mayDetour() bool {
	return r.node != nil && !r.leading() && !r.store.Disputed()
}

// carry returns the first answer that any way gives, or the failure of the straight one.
func (d *detour) carry(ctx context.Context, command state.Command) (state.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var roundabout atomic.Pointer[state.Result]
	through := func(member peer.Address) {
		header := d.callHeader(batch.PaceOf(ctx))
		header[0] |= detoured
		if result, err := d.call(ctx, member, peer.CallKeepAlives, append(header, command...)); err == nil && result.Err == nil {
			roundabout.Store(&result)
			cancel()
		}
	}
	if d.mayDetour() {
		defer time.AfterFunc(detourPoll, func() { d.branch(ctx, through) }).Stop()
	}
	result, err := d.carryStraight(ctx, command)
	if err == nil {
		d.straight.Add(1)
	} else if other := roundabout.Load(); other != nil {
		return *other, nil
	}
	return result, err
}

// branch tries one member after another, for as long as the straight way seems blocked: the leader
// is not heard, or answers no batch at all. A way that is only slow gets no more load.
func (d *detour) branch(ctx context.Context, through func(peer.Address)) {
	var tried []peer.Address
	for since, answered := time.Now(), d.straight.Load(); ctx.Err() == nil; wait.Sleep(ctx, detourPoll) {
		if now := d.straight.Load(); now != answered {
			since, answered = time.Now(), now
		}
		overdue := time.Since(since) >= detourPatience+d.commitTime() && !d.slowElsewhere()
		if !d.mayDetour() || !overdue && (len(tried) > 0 || d.health.InTouch()) {
			continue
		}
		if left := slices.DeleteFunc(d.health.Relays(), func(a peer.Address) bool { return slices.Contains(tried, a) }); len(left) > 0 {
			tried, since = append(tried, left[0]), time.Now()
			go through(left[0])
		}
	}
}

// servingDetours passes on the keep-alives that take a detour. They go straight from here, so none goes in circles.
func (r renewals) servingDetours(others callHandler) callHandler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		if len(body) == 0 || body[0]&detoured == 0 {
			return others(ctx, body)
		}
		if !r.relays(false) {
			return nil, raftnode.ErrNotLeader
		}
		command := state.Command(body[1:])
		if _, err := command.KeepAlives(); err != nil {
			return nil, err
		}
		result, err := r.carryStraight(ctx, command)
		if err != nil {
			return nil, err
		}
		return result.AppendBinary(nil)
	}
}
