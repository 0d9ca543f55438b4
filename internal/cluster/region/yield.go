package region

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A patrol finds out whether the store has gone on without this replica.
type patrol struct{ *Agent }

// Vet returns why a replica must not start, if it must not. So a region that returns within reach of its successor takes no write.
// It is given the peer URLs that the settings have for the other region.
func (a *Agent) Vet(ctx context.Context, others []string) error {
	regions := a.known()
	if regions.Standby.Name == "" && a.Node != nil && a.Region != "" {
		return a.recall(ctx, others...)
	}
	if !a.concerned(regions) && !regions.Switching {
		regions.Primary.Replicas = nil
	}
	callersHeard := time.Now().Add(callerWait)
	cards := a.survey(ctx, regions.Standby.Replicas, regions.Primary.Replicas)
	if why := (patrol{a}).judge(ctx, cards); why != nil {
		return why
	}
	if id := a.Store.Identity(); a.Node == nil || regions.Standby.Name == "" || id.Cluster == 0 || id.Promoting() {
		return nil
	}
	// A promotion takes most of the standby, whose places may have gone to other machines since. Those would call.
	follows := func(c card) bool {
		return c.Cluster == a.Store.Identity().Cluster && lists(regions.Standby.Replicas, c.PeerURLs)
	}
	if !isMajority(len(those(cards, follows)), regions.Standby) {
		wait.Sleep(ctx, time.Until(callersHeard))
	}
	return nil
}

// concerned reports whether this replica votes, or may come to.
func (a *Agent) concerned(regions state.Regions) bool {
	return a.Node != nil || registers(regions, a.PeerURLs...)
}

// glance is the round of a read replica that has an upstream, and may be one of thousands.
// Now and then it asks the next replica that could be promoted, and reports whether that one has been.
func (p patrol) glance(ctx context.Context, round int, regions state.Regions) bool {
	const every = int(glanceInterval / patrolInterval)
	replicas := regions.Standby.Replicas
	if regions.Switching {
		replicas = slices.Concat(replicas, regions.Primary.Replicas)
	}
	if round%every != 0 || len(replicas) == 0 {
		return false
	}
	c, _ := p.ask(ctx, replicas[round/every%len(replicas)]) // silence says nothing
	return kinOf(c, *p.Store.Identity()) != unrelated
}

func (p patrol) run(ctx context.Context) {
	// Fellow replicas may know more than one that has no leader, or no way to the standby.
	for round, worked, cutOff := 1, time.Now(), false; wait.Sleep(ctx, patrolInterval); round++ {
		working, regions := p.Working(), p.known()
		if working {
			worked = time.Now()
		}
		if !p.concerned(regions) && time.Since(worked) < orphanedAfter && !p.glance(ctx, round, regions) {
			continue
		}
		if working && !cutOff {
			regions.Primary.Replicas = nil
		}
		if p.awaitsFirstFile() {
			for name, urls := range p.Fellows {
				regions.Standby.Replicas = append(regions.Standby.Replicas, state.Member{Name: name, PeerURLs: urls})
			}
		}
		cards := p.survey(ctx, regions.Standby.Replicas, regions.Primary.Replicas)
		standby := those(cards, func(c card) bool { return lists(regions.Standby.Replicas, c.PeerURLs) })
		p.reachesStandby.Store(len(standby) > 0)
		cutOff = regions.Switching || !slices.ContainsFunc(standby, func(c card) bool { return c.Working })
		if why := p.judge(ctx, cards); why != nil {
			p.Stop(why)
			return
		}
	}
}

// judge returns why this replica must stop, if it must. Over a conflict it only refuses clients.
func (p patrol) judge(ctx context.Context, cards []card) error {
	id := *p.Store.Identity()
	for _, c := range cards {
		var why error
		switch kin := kinOf(c, id); {
		case kin == successor && established(c, cards):
			why = p.yieldTo(c)
		case kin == rival:
			why = p.meetRival(ctx, c)
		case removedMeanwhile(c, id):
			why = p.Node.Depart(ctx, peer.Address{URL: c.PeerURLs[0]}, c.Members)
		}
		if why != nil {
			return why
		}
	}
	return nil
}

// established reports whether the card's cluster is known to have had a majority with files. A promotion can fail half way.
func established(c card, cards []card) bool {
	fellows := those(cards, func(other card) bool { return other.Cluster == c.Cluster && other.Applied > 0 })
	return c.Working || c.ReadReplica || isMajority(len(fellows), c.Regions.Primary)
}

// removedMeanwhile reports whether a member has missed its removal.
// After a switch, no member that it knows is left to say so.
func removedMeanwhile(c card, id datadir.Identity) bool {
	return !id.ReadReplica && c.Cluster == id.Cluster && c.Working && c.Regions.Serial > id.Regions.Serial && !c.Regions.Switching &&
		c.Applied >= id.Since && !state.Lists(c.Members, id.Member)
}

func (p patrol) yieldTo(c card) error {
	takeover, _ := c.Regions.LastTakeover()
	doubt := &store.Doubt{Keep: true, Reason: fmt.Sprintf("the region %q was promoted by force, and cluster %x has taken this one's place: "+
		"this disk may hold acknowledged writes after revision %d, which it lacks", takeover.Region, c.Cluster, takeover.Kept)}
	if p.Region != "" || p.Node == nil {
		members := c.Members
		if len(members) == 0 { // it has only just yielded itself
			members = c.Regions.Primary.Replicas
		}
		doubt.Successor = &datadir.Identity{Cluster: c.Cluster, Members: members, ReadReplica: true, Regions: c.Regions}
	}
	return doubt
}
