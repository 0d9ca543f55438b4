package leasing

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
)

var errNoTimer = errors.New("this replica does not time that lease")

// TimeLeft compares the voters' timers. Those of one that was behind or away run late, so a
// lease can end sooner under the next leader than this one thinks.
type TimeLeft struct {
	store  *store.Store
	peers  members.Peers
	health *health.Judge
	timers *lease.Timers // nil on a read replica
}

// least returns the least that this voter, or any that keeps up with it, has left of a lease's TTL.
func (t *TimeLeft) least(ctx context.Context, id int64, ttl time.Duration) time.Duration {
	request := schema.AppendInt(schema.AppendInt(nil, id), int64(t.store.Applier.Applied()))
	if own, timed := t.timers.Remaining(id); timed {
		ttl = min(ttl, own)
	}
	others := t.peers.Others()
	all := slices.Repeat([]time.Duration{ttl}, len(others)+1)
	var calls sync.WaitGroup
	for i, m := range others {
		if m.Learner || !t.health.KeepsUp(m.ID) {
			continue
		}
		calls.Go(func() {
			if left, ok := t.ask(ctx, m, request); ok {
				all[i] = left
			}
		})
	}
	calls.Wait()
	return slices.Min(all)
}

func (t *TimeLeft) ask(ctx context.Context, m state.Member, request []byte) (left time.Duration, ok bool) {
	to := peer.Address{URL: m.PeerURLs[0], Member: m.ID}
	ctx, cancel := context.WithTimeout(ctx, timeLeftTimeout+t.peers.Network.RoundTrip(to))
	defer cancel()
	reply, err := t.peers.Network.Call(ctx, to, peer.CallTimeLeft, request)
	d := schema.Decoder{Rest: reply}
	left = time.Duration(d.Int())
	return left, err == nil && !d.Bad
}

// Serve answers [peer.CallTimeLeft], once this replica has applied every renewal that the caller had.
func (t *TimeLeft) Serve(ctx context.Context, request []byte) ([]byte, error) {
	d := schema.Decoder{Rest: request}
	id, applied := d.Int(), uint64(d.Int())
	if d.Bad {
		return nil, schema.ErrMalformed
	} else if t.timers == nil {
		return nil, errNoTimer
	}
	ctx, cancel := context.WithTimeout(ctx, timeLeftTimeout)
	defer cancel()
	if err := t.store.Applier.Await(ctx, applied); err != nil {
		return nil, err
	}
	left, timed := t.timers.Remaining(id)
	if !timed {
		return nil, errNoTimer
	}
	return schema.AppendInt(nil, int64(left)), nil
}
