package region

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/raftnode"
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
	return patrol{a}.judge(a.survey(ctx, regions.Standby.Replicas, regions.Primary.Replicas))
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
	return supersedes(c, *p.Store.Identity())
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
		if why := p.judge(cards); why != nil {
			p.Stop(why)
			return
		}
	}
}

func (p patrol) judge(cards []card) error {
	id := *p.Store.Identity()
	for _, c := range cards {
		switch {
		case supersedes(c, id) && established(c, cards):
			return p.yieldTo(c)
		case switchedWithout(c, id):
			return raftnode.ErrRemoved
		}
	}
	return nil
}

// supersedes reports whether the card's cluster has taken the place of a disk's. Of two established clusters it holds for at most one.
func supersedes(c card, id datadir.Identity) bool {
	ours, theirs := id.Regions.Takeovers, c.Regions.Takeovers
	switch {
	case c.Cluster == 0 || c.Promoting || c.Cluster == id.Cluster || id.Regions.Replaced(c.Cluster):
		return false
	case c.Regions.Replaced(id.Cluster):
		return true
	case !slices.ContainsFunc(ours, func(t state.Takeover) bool { return c.Regions.Replaced(t.Cluster) }):
		return false
	}
	// Both come from one cluster. Of two orders to one region only one gets a majority. Between two regions, the later stands.
	our, their := ours[len(ours)-1], theirs[len(theirs)-1]
	return their.At > our.At || their.At != our.At && their.Cluster == our.Cluster && their.Region == our.Region
}

// established reports whether the card's cluster is known to have had a majority with files. A promotion can fail half way.
func established(c card, cards []card) bool {
	fellows := those(cards, func(other card) bool { return other.Cluster == c.Cluster && other.Applied > 0 })
	return c.Working || c.ReadReplica || isMajority(len(fellows), c.Regions.Primary)
}

// switchedWithout reports whether a member has missed the switch that removed it. None of the members that it knows is left to say so.
func switchedWithout(c card, id datadir.Identity) bool {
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
