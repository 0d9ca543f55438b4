package join

// Accepted disks are ranked by [rollcall.RankOf]. That needs what the best disk's file shows of each other disk,
// so every founder compares its file with the others' and tells them the result in its status.

import (
	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// kinshipOf compares this accepted disk with another, whose file is at this milestone.
func (s *starter) kinshipOf(theirs epoch.History, file state.Milestone) rollcall.Kinship {
	view := s.store.Backend.Pin()
	defer view.Release()
	kinship, _ := rollcall.KinshipOf(view, s.store.Identity().Accepted, theirs, file) // the store is told of a failed read
	return kinship
}

// compare notes the kinship of each accepted disk of this one's cluster that has answered.
func (s *starter) compare(answers []answer) {
	kin := map[uint64]rollcall.Kinship{}
	for _, a := range answers {
		if a.Accepted && a.hasData() && a.Origin == s.opened.file.cluster {
			kin[a.ID] = s.kinshipOf(a.History, a.Milestone)
		}
	}
	s.kin.Store(&kin)
}

func (s NodeStatus) disk() rollcall.Disk {
	return rollcall.Disk{Cluster: s.Origin, History: s.history()}
}

// requireCovered refuses to put the best disk in another founder's place, unless it has all of that one's writes.
func requireCovered(best, other NodeStatus) error {
	rank := rollcall.RankOf(best.disk(), other.disk(), best.Kin[other.ID])
	endAlike := best.Contents.Index == other.Contents.Index && best.Contents.Term == other.Contents.Term
	switch {
	case rank == rollcall.OtherCluster:
		return notYetf("%q has the data of cluster %x at revision %d, and %q that of cluster %x at revision %d: "+
			"move away each data directory of the cluster that you do not want, and accept an empty one in its place",
			best.Name, best.Origin, best.Revision, other.Name, other.Origin, other.Revision)
	case other.Disputed || best.Disputed: // the longer log may be on the wrong state
		return notYetf("%q and %q have different data, and their cluster was in dispute, so either may be wrong: "+
			"keep the most advanced disk of the right side, move the other data directories away, "+
			"and accept empty ones in their place", best.Name, other.Name)
	case rank == rollcall.Unproven && !best.TakesClaims:
		return nil // a promotion's order has asked the operator
	case rank == rollcall.Unproven:
		return notYetf("%q is at revision %d, and %q %s: "+
			"move away the data directory of %[1]q, and accept an empty one in its place",
			other.Name, other.Revision, best.Name, compactedPast)
	case rank != rollcall.Covered, endAlike: // two files that end at one entry should not differ
		return notYetf("%q at revision %d and %q at revision %d may each have writes that the other lacks: "+
			"move away the data directory that you do not want, and accept an empty one in its place",
			best.Name, best.Revision, other.Name, other.Revision)
	}
	return nil
}

// comparedWith reports whether [requireCovered] has all that this disk can show of a shorter one.
func (s NodeStatus) comparedWith(shorter NodeStatus) bool {
	return s.Kin[shorter.ID] != "" || s.Milestone.Index == 0 || rollcall.DigestsMeet(s.History, shorter.History)
}

const compactedPast = "is compacted past that, and so cannot show that it has all of those writes. " +
	"It does, unless voters were rolled back with their memory. To go on"
