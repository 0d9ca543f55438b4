package join

// What must hold among accepted disks before a cluster is founded from one of them.
// Whichever replica may have more is heard first, or an operator gives it up by name.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/swapline/swapline/internal/cluster/rollcall"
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

// requireNothingLost is the one judge of whether the founders may go on from the best of their disks.
// It reports the absent first: what to do about a claim depends on what they have.
func (s situation) requireNothingLost(best NodeStatus, founders []NodeStatus, claims []Claim) error {
	return cmp.Or(s.requireAllHeard(best, founders), requireClaimsMet(best, claims))
}

// requireAllHeard refuses to found from the best of the accepted disks while a replica that may have more is missing.
func (s situation) requireAllHeard(best NodeStatus, founders []NodeStatus) error {
	var answers []rollcall.Answer
	for _, f := range founders {
		answers = append(answers, f.answerAt(s.founders()[f.Name]))
	}
	if err := best.requireMembers(answers); err != nil {
		return err
	}
	for _, f := range founders {
		if f.Unheard > 0 {
			return notYetf("%q has not heard from %d of the read replicas, such as %s, "+
				"and they may have writes that every voter lacks. "+
				"Start them, or accept again with --give-up NAME or --give-up-read-replicas, and without them in --wait-for%s", f.Name, f.Unheard, f.FirstUnheard, f.ambiguity())
		}
		for _, url := range f.Awaited {
			if standing := rollcall.Of([]string{url}, answers...); standing != rollcall.Heard {
				return notYetf("%q was accepted with a --wait-for of the replica at %s, which %v: "+
					"start the disk that you meant at that URL, or accept again without it", f.Name, url, standing)
			}
		}
	}
	return nil
}

// answerAt returns what a founder with these peer URLs has shown.
func (s NodeStatus) answerAt(urls []string) rollcall.Answer {
	answer := rollcall.Answer{Place: state.Member{Name: s.Name, PeerURLs: urls}, Owner: s.Owner, Shows: rollcall.Empty, Accepted: s.Accepted || s.HasDoubted || s.hasData()}
	if s.hasData() || rollcall.Known(s.Owner) { // one that has given way was heard before it did
		answer.Shows = rollcall.Heard
	}
	return answer
}

// requireMembers refuses to found from this disk unless the founders account for each member that it lists.
func (s NodeStatus) requireMembers(founders []rollcall.Answer) error {
	missing := s.Roll.missing(founders)
	leftOut := slices.Sorted(maps.Keys(missing))
	for _, name := range leftOut {
		if standing := missing[name]; standing != rollcall.Silent {
			return notYetf("the member %q may have writes that %q lacks, and %v. Accept its own disk, and start it on that. "+
				"To go on without it, accept an empty directory for it, or accept again with --give-up NAME%s", name, s.Name, standing, s.ambiguity())
		}
	}
	if len(leftOut) > 0 {
		return notYetf("the members %q may have writes that %q lacks, and its --initial-cluster does not list them. "+
			"List each whose disk was accepted too. To go on without one, accept again with --give-up NAME%s", leftOut, s.Name, s.ambiguity())
	}
	return nil
}

// ambiguity is a further sentence, if a name in --give-up could mean several replicas.
func (s NodeStatus) ambiguity() string {
	const shown = 5
	if len(s.SharedNames) == 0 {
		return ""
	}
	name := names(s.SharedNames)[0]
	urls := s.SharedNames[name]
	return fmt.Sprintf(". The name %q gives up nobody, as %d replicas have it: give up each that is lost by its peer URL, as in %q", name, len(urls), urls[:min(len(urls), shown)])
}

// requireClaimsMet refuses the best of the accepted disks if it lacks what a replica that is no founder has claimed.
// It advises going on from a replica that is ahead only if that loses nothing of another's.
func requireClaimsMet(best NodeStatus, claims []Claim) error {
	var ahead *Claim
	for _, c := range slices.Backward(slices.SortedFunc(slices.Values(claims), Claim.compare)) {
		switch rank := c.rankAgainst(best.disk(), c.kinship); {
		case c.inheritedBy(best.Origin, best.history()):
		case c.precedes(best.Origin, best.history()):
			return notYetf("the cluster of %q was restored or accepted from cluster %x, and %s has later entries of that one, at %s: "+
				"to keep only the voter's data, accept the voters again with --give-up %s, or --give-up-read-replicas; "+
				"if the earlier cluster is the one that went on, %s", best.Name, c.Cluster, c.who(), c.reach(), c.URL, c.howToKeep())
		case rank == rollcall.OtherCluster:
			return notYetf("%s has the data of cluster %x at %s, and %q that of cluster %x at revision %d, as when one has missed a restore: "+
				"to keep only the former, %s; to keep only the voter's, move its data directory away, %s",
				c.who(), c.Cluster, c.reach(), best.Name, best.Origin, best.Revision, c.howToKeep(), dropClaim)
		case rank == rollcall.Parted:
			return notYetf("%s is at %s, and a rollback has parted its history from that of %q at revision %d: "+
				"to keep only the former, %s; to keep only the voter's, %s",
				c.who(), c.reach(), best.Name, best.Revision, c.howToKeep(), dropClaim)
		case rank == rollcall.Unproven:
			return notYetf("%s is at %s, and %q %s: accept the voters again with --give-up %s",
				c.who(), c.reach(), best.Name, compactedPast, c.URL)
		case rank == rollcall.Covered:
		case ahead == nil:
			ahead = &c
		case !ahead.covers(c):
			return notYetf("%s, at %s, and %s, at %s, may each have writes that the other and %q lack: choose one, and as for the other, %s",
				ahead.who(), ahead.reach(), c.who(), c.reach(), best.Name, dropClaim)
		}
	}
	if ahead == nil {
		return nil
	}
	return notYetf("%s, at %s, has entries that %q may lack at revision %d: to keep them, %s; to go on without them, %s",
		ahead.who(), ahead.reach(), best.Name, best.Revision, ahead.howToKeep(), dropClaim)
}

const dropClaim = "stop it, and accept the voters again with --give-up NAME"

// absentVoters returns the replicas of a promoted region that are no founders. They count as voters
// whose disks were lost, so that of two promotions with different founders, only one can have a majority.
func (s situation) absentVoters() []state.Member {
	absent := slices.DeleteFunc(slices.Clone(s.disk.Regions.Primary.Replicas), func(m state.Member) bool { return s.founders()[m.Name] != nil })
	for i := range absent {
		id := firstVacantID(s.newCluster) + uint64(i)
		absent[i].ID, absent[i].Claim = id, id
	}
	return absent
}

// mostVacantIDs is more than the voters of any region.
const mostVacantIDs = 32

func firstVacantID(cluster uint64) uint64 { return cluster/2 + 1 }

// Vacant reports whether a voter's ID is one that a forced promotion made up for a replica that took no part.
// No disk ever holds such an ID: the replica gets another when it joins.
func Vacant(cluster, member uint64) bool {
	first := firstVacantID(cluster)
	return member >= first && member < first+mostVacantIDs
}
