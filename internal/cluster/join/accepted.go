package join

// What must hold among accepted disks before a cluster is founded from one of them.
// Whichever replica may have more is heard first, or an operator gives it up by name.

import (
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// history returns the entries behind an accepted disk's contents. An earlier release does not say.
func (s NodeStatus) history() epoch.History {
	if s.History.Last != 0 {
		return s.History
	}
	last := epoch.Entry(s.Contents.Index, s.Contents.Term, 0)
	last.Committed = 0
	return last
}

// leftOut names the members of an accepted disk's cluster that are no founders, and were not given up.
func (s situation) leftOut() (missing []string) {
	if !s.disk.Seed.Accepted || s.disk.Promoting() || len(s.file.members) == 1 {
		return nil
	}
	urls := slices.Concat(s.othersURLs(s.founders()), s.PeerURLs)
	for _, m := range s.file.members {
		_, listed := s.founders()[m.Name]
		if hasServed := m.Name != ""; hasServed && !listed && !peer.Overlap(m.PeerURLs, urls) && !slices.Contains(s.disk.Seed.GiveUp, m.Name) {
			missing = append(missing, m.Name)
		}
	}
	slices.Sort(missing)
	return missing
}

// unheard returns the read replicas that a disk which founds from data has yet to hear.
// An accepted disk waits for them. A restored one only asks.
func (s situation) unheard() (readers []state.ReadReplica) {
	if !s.recovering() {
		return nil
	}
	seed := s.disk.Seed
	if !seed.GiveUpReadReplicas {
		readers = slices.DeleteFunc(slices.Clone(s.file.readReplicas), func(r state.ReadReplica) bool {
			return slices.Contains(seed.GiveUp, r.Name) || slices.Contains(seed.GiveUp, r.URL)
		})
	}
	for _, url := range seed.WaitFor {
		readers = append(readers, state.ReadReplica{URL: url})
	}
	return slices.DeleteFunc(readers, func(r state.ReadReplica) bool {
		_, heard := s.claims[r.URL]
		return heard
	})
}

// requireAllHeard refuses to found from the best of the accepted disks while a replica that may have more is missing.
func requireAllHeard(best NodeStatus, founders []NodeStatus) error {
	if len(best.LeftOut) > 0 {
		return notYetf("the members %q may have writes that %q lacks, and its --initial-cluster does not list them. "+
			"List each whose disk was accepted too. To go on without one, accept again with --give-up NAME", best.LeftOut, best.Name)
	}
	for _, s := range founders {
		if s.Unheard > 0 {
			return notYetf("%q has not heard from %d of the read replicas, such as %s, and they may have writes that every founder lacks. "+
				"Start them, or accept again with --give-up NAME or --give-up-read-replicas", s.Name, s.Unheard, s.FirstUnheard)
		}
	}
	return nil
}

// absentVoters returns the replicas of a promoted region that are no founders. They count as voters
// whose disks were lost, so that of two promotions with different founders, only one can have a majority.
func (s situation) absentVoters() []state.Member {
	absent := slices.DeleteFunc(slices.Clone(s.disk.Regions.Primary.Replicas), func(m state.Member) bool { return s.founders()[m.Name] != nil })
	for i := range absent {
		id := s.newCluster/2 + uint64(i) + 1
		absent[i].ID, absent[i].Claim = id, id
	}
	return absent
}
