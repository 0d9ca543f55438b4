package replica

import (
	"context"
	"encoding/json"

	"github.com/swapline/swapline/internal/cluster/balance"
	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/wait"
	"github.com/swapline/swapline/internal/watch"
)

// While the members are even, each polls the others once in calmRounds.
const calmRounds = 4

// A streamBalancer keeps this replica's share of the watch streams near its group's mean.
type streamBalancer struct {
	config  *Config
	reads   *read.Reader
	health  *health.Judge
	watches *watch.Hub
	feeds   *follow.Server
	roster  roster
}

// streamCounts is a member's reply to CallStreams.
type streamCounts struct {
	Own   balance.Tally
	Below balance.Zones
}

// own is empty for a replica that should not be sent streams, or that stays out of balancing.
func (b *streamBalancer) own() balance.Tally {
	if !b.config.BalanceWatches || !b.reads.CaughtUp() || !b.health.Fit() {
		return balance.Tally{}
	}
	return balance.Of(b.watches.Resumable())
}

func (b *streamBalancer) serve(context.Context, []byte) ([]byte, error) {
	return json.Marshal(streamCounts{b.own(), b.feeds.Subtree()})
}

func (b *streamBalancer) run(ctx context.Context) {
	var balancer balance.Balancer
	for round := 0; wait.Beat(ctx, balance.Interval); round++ {
		var group balance.Tally
		switch {
		case len(b.config.Follow) > 0:
			group = b.feeds.WholeTree()[b.config.Zone]
		case balancer.Uneven() || round%calmRounds == 0:
			group = b.poll(ctx)
		}
		if count := balancer.Round(b.own().Streams, group); count > 0 {
			_ = b.watches.Shed(ctx, count) // it fails only as the replica stops
		}
	}
}

// poll returns the members' tally, and passes the read replicas' down the tree.
// A member asks nobody while neither it nor any replica below it has streams to spare.
func (b *streamBalancer) poll(ctx context.Context) balance.Tally {
	members, tree := b.own(), b.feeds.Subtree()
	if members.Streams <= balance.LeastMean && !tree.Busy() {
		b.feeds.SetWholeTree(nil)
		return balance.Tally{}
	}
	for _, a := range b.roster.askOthers(ctx, peer.CallStreams) {
		var counts streamCounts
		if a.err == nil && json.Unmarshal(a.reply, &counts) == nil {
			members = members.Plus(counts.Own)
			tree.Add(counts.Below)
		}
	}
	b.feeds.SetWholeTree(tree)
	return members
}
