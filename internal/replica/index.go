package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/serve/read"
)

// cutOffPatience is all that a read index is waited for once the replica has had no
// leader for longer than an election takes. Its clients are then better off elsewhere.
const cutOffPatience = 20 * time.Millisecond

// upstream implements [read.Upstream].
type upstream struct{ *Replica }

func (u upstream) ReadIndex(ctx context.Context, reads int, pace batch.Pace) (uint64, error) {
	if index, ok := u.tryShortcut(ctx, reads, pace); ok {
		return index, nil
	}
	var (
		index    uint64
		patience time.Duration
	)
	if u.LeaderlessFor(1) {
		patience = cutOffPatience
	}
	err := u.courier.Run(ctx, route.Errand{
		Repeatable: true,
		Patience:   patience,
		Here: func(ctx context.Context) (err error) {
			index, err = u.node.ReadIndex(ctx)
			return err
		},
		There: func(ctx context.Context, to peer.Address) (err error) {
			if u.node != nil {
				if index, err = u.node.ReadIndex(ctx); !errors.Is(err, raftnode.ErrAskLeader) {
					return err
				}
			}
			way, _ := u.routes.Get()
			if way.Upstream != to {
				return raftnode.ErrNotLeader
			}
			index, err = u.askIndex(ctx, to, way.UpstreamRun, u.callHeader(pace))
			return err
		},
	})
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		err = route.ErrUnknown
	}
	return index, err
}

// ReadIndexThrough asks as a read replica does, so that the helper asks the leader. The helper's own round goes straight there.
func (u upstream) ReadIndexThrough(ctx context.Context, helper peer.Address) (uint64, error) {
	header := u.callHeader(batch.Prompt)
	header[0] &^= fromVoter
	return u.askIndex(ctx, helper, 0, header)
}

// askIndex is refused by any other run of that replica, unless run is zero.
func (u upstream) askIndex(ctx context.Context, to peer.Address, run uint64, header []byte) (index uint64, err error) {
	own := u.store.History()
	reply, err := u.network.Call(ctx, to, peer.CallReadIndex, binary.BigEndian.AppendUint64(header, run))
	if err == nil {
		_, err = binary.Decode(reply, binary.BigEndian, &index)
	}
	if err != nil {
		return 0, err
	}
	// The third release names no history.
	if theirs, err := epoch.Decode(reply[8:]); err == nil && !epoch.Confirms(own, theirs, index) {
		return 0, raftnode.ErrNotLeader
	}
	return index, nil
}

// Helper takes the helpers in turn, and the way to the leader as the last resort.
func (u upstream) Helper(turn uint64, hop int) (peer.Address, bool) {
	if helpers := u.health.Helpers(); hop < min(len(helpers), read.MaxHops-1) {
		return helpers[(turn+uint64(hop))%uint64(len(helpers))], true
	}
	way, _ := u.routes.Get()
	return way.Upstream, way.Upstream.URL != ""
}

func (u upstream) Following() bool {
	if u.follower != nil {
		return u.follower.Position().Current // which a feed that is late or silent is not
	}
	return u.health.Following()
}

func (u upstream) Distance() time.Duration { return u.routes.Distance() }
