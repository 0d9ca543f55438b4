package report

import (
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// Duties says what the cluster still needs a replica for.
type Duties struct {
	Store   *store.Store
	Peers   members.Peers
	Health  *health.Judge
	Leading func() bool
	Feeds   *follow.Server
	Donor   *snapshot.Donor
}

// Votes reports whether this replica is a member, and so may be counted on for a majority.
func (d Duties) Votes() bool { return !d.Store.Identity().ReadReplica }

// Vital returns why the cluster would have no fit majority without this replica, or "".
func (d Duties) Vital() string { return d.vitalBeside(d.Health.IsFit) }

func (d Duties) vitalBeside(fit func(member uint64) bool) string {
	self := d.Store.Identity().Member
	voters := slices.DeleteFunc(slices.Clone(d.Peers.Known()), func(m state.Member) bool { return m.Learner })
	if !slices.ContainsFunc(voters, func(m state.Member) bool { return m.ID == self }) {
		return ""
	}
	var unfit []string
	var all, remaining []uint64
	for _, m := range voters {
		switch all = append(all, m.ID); {
		case m.ID == self:
		case fit(m.ID):
			remaining = append(remaining, m.ID)
		default:
			unfit = append(unfit, m.Name)
		}
	}
	switch {
	case len(voters) < 3:
		return "a cluster of under three voters needs each of them"
	case len(remaining) <= len(voters)/2:
		return fmt.Sprintf("a majority needs this voter while %q are down, behind or draining", unfit)
	case !d.canElect(remaining, all):
		return "a majority needs this voter while the others cannot reach each other"
	}
	return ""
}

// canElect reports whether one of some voters hears, and is heard by, enough of them for a majority of all.
func (d Duties) canElect(some, all []uint64) bool {
	return slices.ContainsFunc(some, func(leader uint64) bool {
		linked := 0
		for _, id := range some {
			if d.Health.Hears(leader, id, all) && d.Health.Hears(id, leader, all) {
				linked++
			}
		}
		return linked > len(all)/2
	})
}

// Left returns what a replica that has handed over still does for the others, or "".
func (d Duties) Left() string {
	switch {
	case d.Leading():
		return "it still leads"
	case d.Feeds.Downstreams() > 0:
		return "it still feeds read replicas"
	case d.Donor.Hold() != store.NoHold:
		return "it is sending its file to another replica"
	}
	return d.Vital()
}
