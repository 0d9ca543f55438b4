package replica

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
)

// censusTaker connects a replica to its [census.Census].
type censusTaker struct{ *Replica }

func (t censusTaker) wire() {
	t.census = census.New(census.Options{Own: t.card, Below: func() []census.Card { return t.feeds.Cards() }, Ask: t.ask})
}

func (t censusTaker) card() census.Card {
	c := t.config
	fit := t.health.Fit()
	if t.follower != nil {
		fit = t.follower.Position().Current
	}
	return census.Card{
		ID: t.store.Identity().Member, Name: c.Name, Zone: c.Place.Zone, PeerURLs: c.PeerURLs, ClientURLs: c.ClientURLs, ReadReplica: t.follower != nil,
		Prefixes: c.Prefixes, Fit: fit && t.reads.CaughtUp() && !t.health.Leaving(), Watches: int(t.ResumableWatches.Load()),
	}
}

func (t censusTaker) ask(ctx context.Context) (replies [][]byte, _ error) {
	if t.follower == nil {
		for _, a := range t.askOthers(ctx, peer.CallBranch) {
			if a.err == nil { // a member that is silent feeds nobody
				replies = append(replies, a.reply)
			}
		}
		return replies, nil
	}
	way, _ := t.routes.Get()
	if way.Upstream.URL == "" {
		return nil, raftnode.ErrNotLeader
	}
	reply, err := t.network.Call(ctx, way.Upstream, peer.CallCensus, nil)
	return [][]byte{reply}, err
}

// Census knows of the other replicas, read replicas included.
func (r *Replica) Census() *census.Census { return r.census }
