package region

// Each forced promotion adds a takeover to the record, so two records show whether one cluster descends from the other.
// If both regions are forced in a switch, neither does, and each may have acknowledged writes. Nothing but their clocks
// could rank them. So both stop, as over a fork, until `swapline resume` has one list the other as replaced.

import (
	"cmp"
	"context"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// A kin is what another replica's cluster is to a disk's.
type kin int

const (
	// unrelated covers the disk's own cluster, those before it, and restores.
	unrelated kin = iota
	// A successor has taken the place of the disk's cluster, if it is established. Of two such, at most one has.
	successor
	// A rival was promoted from the same cluster as the disk's, or as one before that.
	rival
)

func kinOf(c card, id datadir.Identity) kin {
	ours, theirs := sinceParting(id.Regions, c.Regions)
	commonOrigin := func(t state.Takeover) bool { return c.Regions.Replaced(t.Cluster) }
	switch {
	case c.Cluster == 0 || c.Promoting || c.Cluster == id.Cluster || id.Regions.Replaced(c.Cluster):
		return unrelated
	case c.Regions.Replaced(id.Cluster):
		return successor
	case len(theirs) == 0, !slices.ContainsFunc(id.Regions.Takeovers, commonOrigin):
		return unrelated
	case id.Promoting(): // it has yet to acknowledge anything
		return successor
	case len(ours) == 1 && sameOrder(ours[0], theirs[0]):
		return successor // of two orders to one region, only one gets a majority
	case len(theirs) == 1 && len(ours) > 1 && sameOrder(ours[0], theirs[0]):
		return unrelated
	}
	return rival
}

// sinceParting returns the takeovers of each record that follow those which both have.
func sinceParting(a, b state.Regions) (ofA, ofB []state.Takeover) {
	ofA, ofB = a.Takeovers, b.Takeovers
	for len(ofA) > 0 && len(ofB) > 0 && sameOrder(ofA[0], ofB[0]) && ofA[0].Time().Equal(ofB[0].Time()) {
		ofA, ofB = ofA[1:], ofB[1:]
	}
	return ofA, ofB
}

// backdated returns a record as a member in the other region is shown it. That may be of a rival on release 6, which
// steps down for any promotion with a later time than its own. It still does so for one that has replaced it.
func backdated(r state.Regions) state.Regions {
	r.Takeovers = slices.Clone(r.Takeovers)
	if last := len(r.Takeovers) - 1; last >= 0 {
		r.Takeovers[last].At = -r.Takeovers[last].Time().UnixMicro()
	}
	return r
}

// sameOrder reports whether both promote one region in the place of one cluster.
func sameOrder(a, b state.Takeover) bool { return a.Cluster == b.Cluster && a.Region == b.Region }

// inheritsRegistration reports whether the card's cluster was founded by replicas that a record registers,
// wherever its voters are now. Before the seventh version, only their heirs can show that.
func inheritsRegistration(c card, own state.Regions) bool {
	_, since := sinceParting(own, c.Regions)
	var urls []string
	for _, t := range since {
		urls = append(urls, t.PeerURLs...)
	}
	for _, m := range c.Members {
		for _, holder := range m.Formerly {
			urls = append(urls, holder.PeerURLs...)
		}
	}
	return len(since) > 0 && registers(own, urls...)
}

// meetRival yields if an operator has chosen the rival. Otherwise both stop, or only the rival if this side was chosen.
func (p patrol) meetRival(ctx context.Context, c card) error {
	own := p.Store.Lineage()
	// It may be unable to ask in turn. On release 6 it would go by the clock, and its card has no lineage.
	if p.Node != nil && own.Name.Cluster != 0 && !c.ReadReplica {
		if theirs := p.Node.StopRival(ctx, c.PeerURLs[0], c.Cluster); theirs.Name.Cluster != 0 {
			c.Lineage = theirs
		}
	}
	ours := cmp.Or(own.Name, epoch.Name{Cluster: p.Store.Identity().Cluster})
	theirs := cmp.Or(c.Lineage.Name, epoch.Name{Cluster: c.Cluster})
	if slices.Contains(c.Lineage.Replaces, ours) {
		return p.yieldTo(c)
	}
	if own.Name.Cluster == 0 || c.Applied == 0 || slices.Contains(own.Replaces, theirs) {
		return nil // a replica with no file knows of no choice, and has no write
	}
	mark := datadir.Mark{Name: theirs, Foreign: true, Replica: c.Name, Revision: c.Revision, URLs: c.PeerURLs}
	if err := p.Store.AddMarks(mark); err != nil {
		p.Logger.Warn("cannot save the mark of a conflict yet", "error", err)
	}
	return nil
}
