package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// lateRenewal is the slack that a lease has, and when clientv3 asks again.
	lateRenewal = 500 * time.Millisecond
	// Leases age this many times slower while renewals are late at some voters,
	// whose clients can move.
	slowdownForSome = 2
	// syncsInACommit allows for the sync that is running, the commit's own, and one to spare.
	syncsInACommit = 3
	// blindBeats heartbeats pass before a follower knows that its leader has lost its
	// majority: the leader misses three, reports it, and may be missed for three itself.
	blindBeats = 7
	// backlogPiece is how much of the log a forecast reads at a time.
	backlogPiece = 1 << 20
)

// carry puts a batch of keep-alives into the log. Any replica but the leader hands
// it to the next hop's renewer, so batches merge on the way up.
func (l *Leases) carry(ctx context.Context, w state.AuthMode, all []state.KeepAlive) (result state.Result, err error) {
	if l.node != nil {
		ended := l.watchLateness()
		defer func() { ended(err) }()
	}
	if w != state.Presented {
		return l.carryIDs(ctx, w, state.LeaseIDs(all))
	}
	command := state.KeepAlives(all)
	err = l.upstream.courier.Run(ctx, route.LeaderRequest{
		Repeatable: true,
		Here: func(ctx context.Context) error {
			result = l.forecaster.Commit(command, func() state.Result { return l.writes.Commit(ctx, command) })
			return result.Err
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			result, err = l.upstream.call(ctx, to, peer.CallKeepAlives, append(l.upstream.callHeader(batch.PaceOf(ctx)), command...))
			return err
		},
	})
	return result, err
}

// carryIDs is carry at cluster version 1, where each voter makes entries of its own.
func (l *Leases) carryIDs(ctx context.Context, w state.AuthMode, ids []int64) (result state.Result, err error) {
	if l.node != nil {
		result = l.forecaster.Renew(w, ids, func(command state.Command) state.Result { return l.writes.Commit(ctx, command) })
		return result, result.Err
	}
	body, err := binary.Append(l.upstream.callHeader(batch.PaceOf(ctx)), binary.BigEndian, ids)
	if err != nil {
		return result, err
	}
	if w == state.AuthOff {
		body = append(body, byte(w)) // see serveIDs
	}
	err = l.upstream.courier.Run(ctx, route.LeaderRequest{Repeatable: true, There: func(ctx context.Context, to peer.Address) (err error) {
		result, err = l.upstream.call(ctx, to, peer.CallRenew, body)
		return err
	}})
	return result, err
}

func (l *Leases) serveKeepAlives(ctx context.Context, body []byte, answer peer.Answer) {
	if all, err := state.Command(body).KeepAlives(); err != nil {
		answer(nil, err)
	} else {
		l.relay(ctx, state.Presented, all, answer)
	}
}

// serveIDs takes lease IDs of 8 bytes each, and one byte more if nobody has authorised them.
func (l *Leases) serveIDs(ctx context.Context, body []byte, answer peer.Answer) {
	all, w := make([]state.KeepAlive, len(body)/8), state.Authorised
	for i := range all {
		all[i].ID = int64(binary.BigEndian.Uint64(body[8*i:]))
	}
	if len(body)%8 != 0 {
		w = state.AuthOff
	}
	l.relay(ctx, w, all, answer)
}

func (l *Leases) relay(ctx context.Context, w state.AuthMode, all []state.KeepAlive, answer peer.Answer) {
	l.renewer.Renew(batch.PaceOf(ctx), w, all, func(ttls []int64, revision int64, err error) {
		switch {
		case err != nil && !errors.Is(err, state.ErrAuthIsOn):
			answer(nil, err)
		case w != state.Presented && slices.Contains(ttls, state.Unsettled):
			answer(nil, lease.ErrCannotRenew) // the first release would take that for the end of the lease
		default:
			answer(state.Result{TTLs: ttls, Revision: revision, Err: err}.AppendBinary(nil))
		}
	})
}

func (l *Leases) logEnd() (index, term uint64) {
	if way, _ := l.upstream.routes.Get(); way.Leading {
		term = way.Term
	}
	return l.store.LastIndex(), term
}

// committed goes by the log's own commit index. During a swap raft's is ahead, over entries that were never committed.
func (l *Leases) committed(from uint64) ([]*raftpb.Entry, error) {
	return l.store.Log.Entries(from, max(from, l.store.Log.HardState().GetCommit()+1), backlogPiece)
}

func (l *Leases) slowElsewhere() bool {
	return l.health.Late(health.LateRenewals) == health.AtMost || l.upstream.follower != nil && l.upstream.follower.Leaderless()
}

// watchLateness reports a renewal for as long as it is slow to end, for other reasons than distance.
func (l *Leases) watchLateness() (ended func(error)) {
	waiting, end := context.WithCancel(context.Background())
	timer := time.AfterFunc(lateRenewal+l.upstream.routes.Distance(), func() {
		l.health.NoteLate(health.LateRenewals)
		for waiting.Err() == nil {
			wait.Sleep(waiting, time.Second)
			l.health.NoteLate(health.LateRenewals)
		}
	})
	return func(err error) {
		if err == nil {
			l.health.NoteRenewed()
		}
		timer.Stop()
		end()
	}
}

// slowdown is how many times slower than real time leases age.
func slowdown(judge *health.Judge) int {
	switch judge.Late(health.LateRenewals) {
	case health.AtMost:
		return lease.MostSlowdown
	case health.AtSome:
		return slowdownForSome
	default:
		return 1
	}
}

// NoteLogin takes how long a right password waited to be checked. A client renews nothing until it has
// logged in, and after a start each password must be hashed again. So a late login counts as a late renewal
// that got through: leases age slowly, but do not stop. A wrong password is anyone's, and counts for nothing.
func (l *Leases) NoteLogin(queued time.Duration) {
	if queued > lateRenewal {
		l.health.NoteRenewed()
		l.health.NoteLate(health.LateRenewals)
	}
}
