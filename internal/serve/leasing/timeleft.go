package leasing

// Each member has its own timers, and those of one that was behind or away run late. So a lease could
// end sooner under the next leader than this one thinks. The leader therefore answers with the least that any member
// has left. If a member gives no timers, the leader commits its answer, and that member applies it before it can lead.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
)

var (
	errNoTimers = errors.New("this replica does not time leases")
	errBehind   = errors.New("the member is behind")
)

// A question asks how long some leases have left. It names at least one.
type question struct {
	ids []int64
	// index covers every renewal that the answer must allow for.
	index uint64
}

// encode puts the index after the first ID. Release 5 reads no further, and answers for that lease alone.
func (q question) encode() []byte {
	b := schema.AppendInt(nil, q.ids[0])
	b = schema.AppendInt(b, int64(q.index))
	for _, id := range q.ids[1:] {
		b = schema.AppendInt(b, id)
	}
	return b
}

func decodeQuestion(b []byte) (question, error) {
	d := schema.Decoder{Rest: b}
	q := question{ids: []int64{d.Int()}}
	q.index = d.Uint()
	for len(d.Rest) > 0 && !d.Bad {
		q.ids = append(q.ids, d.Int())
	}
	if d.Bad {
		return question{}, schema.ErrMalformed
	}
	return q, nil
}

func encodeTimes(times []time.Duration) (b []byte) {
	for _, left := range times {
		b = schema.AppendInt(b, int64(left))
	}
	return b
}

func decodeTimes(b []byte, count int) ([]time.Duration, error) {
	d := schema.Decoder{Rest: b}
	times := make([]time.Duration, count)
	for i := range times {
		times[i] = time.Duration(d.Int())
	}
	if d.Bad {
		return nil, schema.ErrMalformed
	}
	return times, nil
}

// TimeLeft compares the members' timers.
type TimeLeft struct {
	store   *store.Store
	peers   members.Peers
	health  *health.Judge
	writes  *write.Path
	timers  *lease.Timers // nil on a read replica
	singles singleCalls
}

// settle is for the leader. It returns a time for each lease that holds whichever member leads next.
func (t *TimeLeft) settle(ctx context.Context, q question) ([]time.Duration, error) {
	least, err := t.own(ctx, q)
	if err != nil {
		return nil, err
	}
	others := t.peers.Others()
	answers := make([][]time.Duration, len(others))
	var calls errgroup.Group
	for i, member := range others {
		calls.Go(func() (err error) {
			answers[i], err = t.ask(ctx, member, q)
			return err
		})
	}
	allAnswered := calls.Wait() == nil
	for _, answer := range answers {
		for i, left := range answer {
			least[i] = min(least[i], left)
		}
	}
	if allAnswered || t.store.Version() < state.PromisesSince {
		return least, nil
	}
	return least, t.promise(ctx, q.ids, least)
}

// promise commits the whole seconds that clients will be told.
func (t *TimeLeft) promise(ctx context.Context, ids []int64, times []time.Duration) error {
	var promises []state.LeasePromise
	for i, left := range times {
		if left >= time.Second {
			promises = append(promises, state.LeasePromise{ID: ids[i], Seconds: int64(left / time.Second)})
		}
	}
	if len(promises) == 0 {
		return nil
	}
	return t.writes.Propose(ctx, state.PromiseLeases(promises))
}

func (t *TimeLeft) ask(ctx context.Context, member state.Member, q question) ([]time.Duration, error) {
	if !t.health.KeepsUp(member.ID) {
		return nil, errBehind
	}
	to := peer.Address{URL: member.PeerURLs[0], Member: member.ID}
	times, err := t.call(ctx, to, q)
	if err != nil && len(q.ids) > 1 && t.store.Version() < compat.Sixth && !unanswered(err) {
		return t.callOneByOne(ctx, to, q)
	}
	return times, err
}

func (t *TimeLeft) call(ctx context.Context, to peer.Address, q question) ([]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, timeLeftTimeout+t.peers.Network.RoundTrip(to))
	defer cancel()
	reply, err := t.peers.Network.Call(ctx, to, peer.CallTimeLeft, q.encode())
	if err != nil {
		return nil, err
	}
	return decodeTimes(reply, len(q.ids))
}

// own answers by this replica's timers.
func (t *TimeLeft) own(ctx context.Context, q question) ([]time.Duration, error) {
	if t.timers == nil {
		return nil, errNoTimers
	}
	if err := t.store.Applier.Await(ctx, q.index); err != nil {
		return nil, err
	}
	return t.timers.TimeLeft(q.ids), nil
}

// Serve answers [peer.CallTimeLeft].
func (t *TimeLeft) Serve(ctx context.Context, request []byte) ([]byte, error) {
	q, err := decodeQuestion(request)
	if err != nil {
		return nil, err
	}
	if t.timers != nil && t.store.Version() >= state.ExcusesSince && !t.timers.Assured() {
		return nil, lease.ErrUnassured // they could be far too short
	}
	ctx, cancel := context.WithTimeout(ctx, timeLeftTimeout)
	defer cancel()
	times, err := t.own(ctx, q)
	return encodeTimes(times), err
}
