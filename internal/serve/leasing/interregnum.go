package leasing

// From the votes for a new leader until its first commit, up to six syncs pass with nobody who could renew a lease.
// If every member is running, as in a hand-over, no leader is needed. Any member asks all of them, itself too, to:
//
//  1. Restart their timers. A member refuses if it has proposed the end of one of the leases, or may have
//     forgotten that. So no end is on its way, and whoever leads next counts a full TTL from now.
//  2. Apply all that they know to be committed, and judge the keep-alives. Each commit was first known to one
//     of them, so the judgement with the highest index allows for every write that has been acknowledged.
//
// That takes two rounds with the same restarts. Otherwise a member could restart a timer, and then borrow the old
// one from a new leader that has yet to. The second round shows that nobody has begun a loan since the first.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
)

// mostRounds allows for one wrong guess at the leases' TTLs.
const mostRounds = 3

var errCannotVouch = errors.New("this member's state cannot speak for the cluster")

// A motion asks a member to restart timers and to judge keep-alives.
type motion struct {
	// members is the sum of the IDs of those who are asked.
	members uint64
	all     []state.KeepAlive
	// guess is a judgement of them, which says what to restart.
	guess state.Result
}

// A consent is a member's answer to a motion.
type consent struct {
	era       uint32
	judgement state.Result
}

func byIndex(a, b consent) int { return cmp.Compare(a.judgement.Index, b.judgement.Index) }

// renewUnled is for a member. It returns the result of ask, unless all members have one first while there is no leader.
func (d *Direct) renewUnled(
	ctx context.Context, all []state.KeepAlive, ask func(context.Context) state.Result,
) state.Result {
	return race(ctx, directPause, ask, func(ctx context.Context) (state.Result, error) {
		if way, _ := d.routes.Get(); way.Leader != 0 && d.store.Backend.Mark().Term == way.Term {
			return state.Result{}, errNotNeeded
		}
		return d.tryWithAll(ctx, all)
	})
}

func (d *Direct) tryWithAll(ctx context.Context, all []state.KeepAlive) (_ state.Result, err error) {
	members, _, err := d.store.Members()
	if err != nil {
		return state.Result{}, err
	}
	if slices.ContainsFunc(members, func(m state.Member) bool { return !d.isSelf(m) && !d.health.IsHeard(m.ID) }) {
		return state.Result{}, errBehind
	}
	m := motion{members: sumOfIDs(members), all: all}
	if m.guess, err = d.judge(all); err != nil {
		return state.Result{}, err
	}
	var previous []consent
	for range mostRounds {
		consents, err := d.askAll(ctx, members, m)
		if err != nil {
			return state.Result{}, err
		}
		newest := slices.MaxFunc(consents, byIndex).judgement
		switch {
		case !slices.Equal(newest.TTLs, m.guess.TTLs):
			m.guess, previous = newest, nil
		case slices.EqualFunc(previous, consents, func(a, b consent) bool { return a.era == b.era }):
			d.renewed.Add(float64(len(all)))
			return newest, nil
		default:
			previous = consents
		}
	}
	return state.Result{}, errChanged
}

func (d *Direct) isSelf(m state.Member) bool { return m.ID == d.store.Identity().Member }

func sumOfIDs(members []state.Member) (sum uint64) {
	for _, m := range members {
		sum += m.ID
	}
	return sum
}

func (d *Direct) askAll(ctx context.Context, members []state.Member, m motion) ([]consent, error) {
	request, err := m.encode()
	if err != nil {
		return nil, err
	}
	consents := make([]consent, len(members))
	calls, ctx := errgroup.WithContext(ctx)
	for i, member := range members {
		calls.Go(func() (err error) {
			if d.isSelf(member) {
				consents[i], err = d.consider(ctx, m)
				return err
			}
			reply, err := d.call(ctx, member, peer.CallRenewUnled, request)
			if err != nil {
				return err
			}
			decoder := schema.Decoder{Rest: reply}
			consents[i].era = uint32(decoder.Uint())
			return consents[i].judgement.UnmarshalBinary(decoder.Rest)
		})
	}
	return consents, calls.Wait()
}

// consider takes the two steps at one member.
func (d *Direct) consider(ctx context.Context, m motion) (c consent, err error) {
	if c.era, err = d.timers.Era(); err != nil {
		return c, err
	}
	if err := d.timers.Restart(m.guess.Index, restartsFor(m.all, m.guess)); err != nil {
		return c, err
	}
	ctx, cancel := context.WithTimeout(ctx, directTimeout)
	defer cancel()
	committed := d.node.Status().Committed
	if err := d.store.Applier.Await(ctx, committed); err != nil {
		return c, err
	}
	if c.judgement, err = d.judge(m.all); err != nil {
		return c, err
	}
	members, _, err := d.store.Members()
	if err != nil {
		return c, err
	}
	// A commit index of zero is that of a node that has stopped.
	if committed == 0 || sumOfIDs(members) != m.members || d.store.Distrusted() || d.migration.Active() {
		return c, errCannotVouch
	}
	if era, err := d.timers.Era(); err != nil || era != c.era {
		return c, lease.ErrUnassured
	}
	return c, nil
}

// ServeUnled answers [peer.CallRenewUnled].
func (d *Direct) ServeUnled(ctx context.Context, request []byte) ([]byte, error) {
	m, err := decodeMotion(request)
	if err != nil {
		return nil, err
	}
	if d.timers == nil {
		return nil, errNoTimers
	}
	c, err := d.consider(ctx, m)
	if err != nil {
		return nil, err
	}
	return c.judgement.AppendBinary(schema.AppendInt(nil, int64(c.era)))
}

func (m motion) encode() ([]byte, error) {
	b := schema.AppendInt(nil, int64(m.members))
	return m.guess.AppendBinary(schema.AppendBytes(b, []byte(state.KeepAlives(m.all))))
}

func decodeMotion(b []byte) (m motion, err error) {
	d := schema.Decoder{Rest: b}
	m.members = d.Uint()
	if m.all, err = state.Command(d.Bytes()).KeepAlives(); err != nil {
		return motion{}, err
	}
	if d.Bad || m.guess.UnmarshalBinary(d.Rest) != nil || len(m.guess.TTLs) != len(m.all) {
		return motion{}, schema.ErrMalformed
	}
	return m, nil
}
