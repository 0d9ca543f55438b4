package report

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/read"
)

// A CensusTaker gives a [census.Census] this replica's card, and fetches the others'.
type CensusTaker struct {
	// Fixed has the parts of the card that come from the settings, and its start.
	Fixed  census.Card
	Store  *store.Store
	Peers  members.Peers
	Routes *route.Table
	Health *health.Judge
	Reads  *read.Reader
	// Follower is nil on a member.
	Follower *follow.Follower
	// Watches is that of [census.Card].
	Watches *atomic.Int64

	wasFit atomic.Bool
}

// Card describes this replica as it is now.
func (t *CensusTaker) Card() census.Card {
	fit := t.Health.Fit()
	if t.Follower != nil {
		fit = t.Follower.Position().Current
	}
	card := t.Fixed
	card.ID, card.Fit, card.Watches = t.Store.Identity().Member, fit && t.Reads.CaughtUp() && !t.Health.Leaving(), int(t.Watches.Load())
	if card.Fit {
		t.wasFit.Store(true)
	}
	card.Starting = !t.wasFit.Load() && time.Since(time.Unix(0, card.Started)) < census.StartLimit
	return card
}

// Ask calls the other members, or a read replica's upstream.
func (t *CensusTaker) Ask(ctx context.Context) (replies [][]byte, _ error) {
	if t.Follower == nil {
		for _, a := range t.Peers.AskOthers(ctx, peer.CallBranch) {
			if a.Err == nil { // a member that is silent feeds nobody
				replies = append(replies, a.Reply)
			}
		}
		return replies, nil
	}
	way, _ := t.Routes.Get()
	if way.Upstream.URL == "" {
		return nil, raftnode.ErrNotLeader
	}
	reply, err := t.Peers.Network.Call(ctx, way.Upstream, peer.CallCensus, nil)
	return [][]byte{reply}, err
}

// Tell is [census.Options.Tell].
func (t *CensusTaker) Tell(ctx context.Context, farewell []byte) {
	if way, _ := t.Routes.Get(); way.Upstream.URL != "" {
		_, _ = t.Peers.Network.Call(ctx, way.Upstream, peer.CallCensus, farewell) // or else the stop passes for a crash
	}
}
