package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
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
	if !u.migration.Active() {
		return u.ownIndex(ctx, reads, pace)
	}
	mirrored, err := u.migration.index(ctx)
	if err != nil {
		return 0, err
	}
	own, err := u.ownIndex(ctx, reads, pace)
	return max(mirrored, own), err
}

// ownIndex covers all that this cluster has committed.
func (u upstream) ownIndex(ctx context.Context, reads int, pace batch.Pace) (uint64, error) {
	if index, ok := u.tryShortcut(ctx, reads, pace); ok {
		return index, nil
	}
	query := route.Query[uint64]{Lane: u.lanes.reads, Here: u.node.ReadIndex, There: func(ctx context.Context, to peer.Address) (uint64, error) {
		if route.Relayed(ctx) {
			return u.askIndex(ctx, to, 0, u.callHeader(pace))
		}
		if u.node != nil {
			if index, err := u.node.ReadIndex(ctx); !errors.Is(err, raftnode.ErrAskLeader) {
				return index, err
			}
		}
		way, _ := u.routes.Get()
		if way.Upstream != to {
			return 0, raftnode.ErrNotLeader
		}
		return u.askIndex(ctx, to, way.UpstreamRun, u.callHeader(pace))
	}}
	if u.Verdict().ForCall(health.ReadIndex) == health.Redirect {
		query.Patience = cutOffPatience
	}
	return route.Ask(ctx, u.courier, query)
}

// askIndex is refused by any other run of that replica, unless run is zero.
func (u upstream) askIndex(ctx context.Context, to peer.Address, run uint64, header []byte) (index uint64, err error) {
	own := u.store.History()
	body := binary.BigEndian.AppendUint64(header, run)
	if u.Partial() {
		body = binary.BigEndian.AppendUint64(body, u.store.Identity().Member)
	}
	reply, err := u.callUp(ctx, to, peer.CallReadIndex, body)
	if err == nil {
		_, err = binary.Decode(reply, binary.BigEndian, &index)
	}
	if err != nil {
		return 0, err
	}
	// The third release names no history. As a relay it is believed only while the leader's appends vouch for this one.
	theirs, err := epoch.Decode(reply[8:])
	if err == nil && !epoch.Confirms(own, theirs, index) || err != nil && route.Relayed(ctx) && !u.health.InTouch() {
		return 0, raftnode.ErrNotLeader
	}
	if err == nil && u.follower != nil && !u.follower.Promise(theirs) {
		return 0, raftnode.ErrNotLeader
	}
	return index, nil
}

// Helper takes the helpers in turn, and the way to the leader as the last resort.
func (u upstream) Helper(turn uint64, hop int) (peer.Address, bool) {
	if helpers := u.health.Helpers(turn); hop < min(len(helpers), read.MaxHops-1) {
		return helpers[hop], true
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
