package join

// A leader that was reverted with its memory forks within one epoch, so epochs show only that one disk is longer.
// The longer disk's file must tell whether it went on from the shorter.

import (
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// A Kinship is what a storage file shows of a disk whose epochs may be its own.
type Kinship string

const (
	// Unrefuted leaves the ranking to the epochs.
	Unrefuted Kinship = "Unrefuted"
	Forked    Kinship = "Forked"
	// Forgotten means that the file is compacted past the other disk, and has dropped the digests to compare it by.
	Forgotten Kinship = "Forgotten"
)

// kinshipOf is [KinshipOf] for an accepted disk.
func (s *starter) kinshipOf(theirs epoch.History, file state.Milestone) Kinship {
	return KinshipOf(s.store, s.store.Identity().Accepted, theirs, file)
}

// KinshipOf compares a disk with another, whose file is at this milestone.
func KinshipOf(disk *store.Store, own, theirs epoch.History, file state.Milestone) Kinship {
	own = disk.DigestedFor(own, theirs)
	if epoch.Compare(own, theirs) == epoch.Forked {
		return Forked
	}
	if digestsMeet(own, theirs) || !own.At(file.RevisedAt).Is(theirs.At(file.RevisedAt)) { // a later leader may have overruled that entry
		return Unrefuted
	}
	view := disk.Backend.Pin()
	defer view.Release()
	kept, _ := state.DigestAt(view, file.RevisedAt) // the store is told of a failed read
	switch lacks, _ := file.LackedBy(view); {
	case lacks:
		return Forked
	case file.RevisedAt != 0 && len(kept.Sums) == 0 && file.CompactedIn(view):
		return Forgotten
	}
	return Unrefuted
}

// digestsMeet reports whether the longer history has the digest at which the shorter ends, or that has none.
func digestsMeet(longer, shorter epoch.History) bool {
	index, _ := shorter.Digests.Last()
	_, known := longer.Digests.At(index)
	return known || index == 0
}

// compare notes the kinship of each accepted disk of this one's cluster that has answered, for them to read in its status.
func (s *starter) compare(answers []answer) {
	kin := map[uint64]Kinship{}
	for _, a := range answers {
		if a.Accepted && a.hasData() && a.Origin == s.opened.file.cluster {
			kin[a.ID] = s.kinshipOf(a.History, a.Milestone)
		}
	}
	s.kin.Store(&kin)
}

// requireKin refuses to put the best disk in the place of a shorter one, unless its file shows that it went on from that.
func requireKin(best, shorter NodeStatus) error {
	switch is := best.Kin[shorter.ID]; {
	case is == Forked || epoch.Rank(best.history(), shorter.history()) != epoch.Behind:
		return notYetf("%q at revision %d and %q at revision %d may each have writes that the other lacks: "+
			"move away the data directory that you do not want, and accept an empty one in its place", best.Name, best.Revision, shorter.Name, shorter.Revision)
	case is == Forgotten && best.TakesClaims: // a promotion's order has asked the operator
		return notYetf("%q is at revision %d, and %q %s: move away the data directory of %[1]q, and accept an empty one in its place", shorter.Name, shorter.Revision, best.Name, compactedPast)
	}
	return nil
}

// comparedWith reports whether [requireKin] has all that this disk can show of a shorter one.
func (s NodeStatus) comparedWith(shorter NodeStatus) bool {
	return s.Kin[shorter.ID] != "" || s.Milestone.Index == 0 || digestsMeet(s.History, shorter.History)
}

const compactedPast = "is compacted past that, and so cannot show that it has all of those writes. It does, unless voters were reverted with their memory. To go on"
