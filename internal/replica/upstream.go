package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

// cutOffPatience is all that a read index is waited for once the replica has had no
// leader for longer than an election takes. Its clients are then better off elsewhere.
const cutOffPatience = 20 * time.Millisecond

// upstream is this replica's way to the leader and to the peers that can answer in its place.
// It implements [read.Upstream] and [write.Upstream].
type upstream struct {
	routes  *route.Table
	courier route.Courier
	network *peer.Network
	health  *health.Judge
	// A member has a node, and a read replica a follower.
	node     *raftnode.Node
	follower *follow.Follower

	shortcut  shortcut
	shortcuts prometheus.Counter
}

// usualCallBytes has room for a batch of a fleet's writes.
const usualCallBytes = 16 << 10

// The bits of the byte that starts a call meant for the leader.
const (
	fromVoter byte = 1 << iota
	relaxed
)

func (u *upstream) StartPoll(listener raftnode.PollListener) bool {
	return u.node != nil && u.node.StartPoll(listener)
}

func (u *upstream) ReadIndex(ctx context.Context, poll raftnode.Poll, reads int, pace batch.Pace) (uint64, error) {
	if index, ok := u.tryShortcut(ctx, reads, pace); ok {
		return index, nil
	}
	var (
		index    uint64
		patience time.Duration
	)
	if u.routes.LeaderlessFor() > u.courier.ElectionTimeout {
		patience = cutOffPatience
	}
	err := u.courier.Run(ctx, route.LeaderRequest{
		Repeatable: true,
		Patience:   patience,
		Here: func(ctx context.Context) (err error) {
			index, err = u.node.ResumePoll(ctx, poll)
			return err
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			if u.node != nil {
				if index, err = u.node.ResumePoll(ctx, poll); !errors.Is(err, raftnode.ErrAskLeader) {
					return err
				}
			}
			index, err = u.askIndex(ctx, to, pace)
			return err
		},
	})
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		err = route.ErrUnknown
	}
	return index, err
}

func (u *upstream) askIndex(ctx context.Context, to peer.Address, pace batch.Pace) (index uint64, err error) {
	reply, err := u.network.Call(ctx, to, peer.CallReadIndex, u.callHeader(pace))
	if err == nil {
		_, err = binary.Decode(reply, binary.BigEndian, &index)
	}
	return index, err
}

// Helper takes the helpers in turn, and the way to the leader as the last resort.
func (u *upstream) Helper(rotation uint64, hop int) (peer.Address, bool) {
	if helpers := u.health.Helpers(); hop < min(len(helpers), read.MaxHops-1) {
		return helpers[(rotation+uint64(hop))%uint64(len(helpers))], true
	}
	way, _ := u.routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

func (u *upstream) Following() bool {
	if u.follower != nil {
		return u.follower.Position().Current // which a feed that is late or silent is not
	}
	return u.health.Following()
}

func (u *upstream) Distance() time.Duration { return u.routes.Distance() }

func (u *upstream) leading() bool {
	way, _ := u.routes.Get()
	return way.Leading
}

// callHeader starts a call that is meant for the leader.
func (u *upstream) callHeader(pace batch.Pace) []byte {
	var header byte
	if u.node != nil {
		header |= fromVoter
	}
	if pace == batch.Relaxed {
		header |= relaxed
	}
	return []byte{header}
}

// call makes a peer call whose reply is one Result.
func (u *upstream) call(ctx context.Context, to peer.Address, method peer.Method, body []byte) (state.Result, error) {
	var result state.Result
	reply, err := u.network.Call(ctx, to, method, body)
	if err != nil {
		return result, err
	}
	return result, result.UnmarshalBinary(reply)
}

// proposeAhead commits a command of the leader's own. It does not queue with
// clients' writes, which may be waiting for just this.
func (u *upstream) proposeAhead(ctx context.Context, command state.Command) error {
	ctx, cancel := context.WithTimeout(ctx, write.Limit(u.courier.ElectionTimeout))
	defer cancel()
	results, err := u.node.Propose(ctx, []state.Command{command})
	if err != nil {
		return err
	}
	return results[0].Err
}

func (u *upstream) Propose(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	return u.node.Propose(ctx, commands)
}

func (u *upstream) Forward(ctx context.Context, to peer.Address, pace batch.Pace, payload write.Payload) ([]byte, error) {
	body := payload.AppendTo(append(peer.Borrow(usualCallBytes), u.callHeader(pace)...))
	defer peer.Return(body) // the call has copied it
	return u.network.Call(ctx, to, peer.CallWrite, body)
}

// askFate takes the way to the leader and the helpers alternately, since any of them may have started too lately to know.
func (u *upstream) askFate(ctx context.Context, try int, question []byte) ([]byte, error) {
	hop := 0
	if try%2 == 0 {
		hop = read.MaxHops - 1
	}
	helper, ok := u.Helper(uint64(try/2), hop)
	if !ok {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return u.network.Call(ctx, helper, peer.CallFate, question)
}
