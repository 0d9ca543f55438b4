// Package fork decides what a member does when another of its cluster has a forked history.
//
// Invariants:
//  1. No raft message passes between members whose greetings show a fork.
//  2. Nobody is told to stop. Two members exchange their sides, and each applies
//     the same rule to the same pair, by which at most one gives way.
//  3. A member that gives way keeps its disk.
//  4. Clocks can only sway which side goes on, and never let both go on.
package fork

import (
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// A side is one member's account of its history, and of those who share it.
type side struct {
	Name string
	// Member joined at the index Since.
	Member, Since uint64
	History       epoch.History
	Members       []state.Member
	Former        state.Former
	// Searched is set if Former includes what the log shows. Nothing is decided until both sides have looked there.
	Searched bool
	// Working is set if it hears a leader that has a majority, or did until a standoff.
	Working bool
	// Fellows are the members that are known to share its history now: itself, and those with a link to it.
	Fellows []uint64
	// Rivals are the peer URLs of the other side of its standoff, if it is in one.
	Rivals []string
	Loss   datadir.Loss
}

// An outcome is what a member does about a fork.
type outcome int

const (
	// stay goes on as before, without the other member.
	stay outcome = iota
	// giveWay sets the disk aside, and joins the other side if that has a place for it.
	giveWay
	// standOff refuses clients until an operator has chosen a side.
	standOff
)

// forksFrom reports whether the two cannot be of one history. Where the epochs do not reach
// back far enough to tell, a member that joined without leaving a trace shows it too.
func (s side) forksFrom(other side) bool {
	relation := epoch.Compare(s.History, other.History)
	return relation == epoch.Forked || relation == epoch.Unknown && (s.hasNoTraceOf(other) || other.hasNoTraceOf(s))
}

func (s side) hasNoTraceOf(other side) bool {
	return s.Former.Covers(other.Since) && !state.Lists(s.Members, other.Member) && !s.removed(other)
}

// judge decides for one of two members whose histories have forked.
func judge(own, other side) outcome {
	switch {
	case own.yieldsTo(other):
		return giveWay
	case own.Working && other.Working && !other.yieldsTo(own):
		return standOff
	}
	return stay
}

func (s side) yieldsTo(other side) bool {
	switch {
	case epoch.Elder(other.History, s.History) && !s.mayHaveOverruled(other): // this history began on a disk that was rolled back
		return other.Working || s.neverKnew(other)
	case other.Working && !s.Working && !other.neverKnew(s) && !s.canWorkWithout(other): // its own voters have gone on without it
		return true
	case epoch.Elder(s.History, other.History):
		return false
	}
	// Neither is known to be the elder, as at a fork from before the fourth version.
	return s.alone() && !other.alone() && s.neverKnew(other) || other.Working && other.removed(s) && !s.removed(other)
}

// mayHaveOverruled reports whether the other side may pass for the elder only because it has revived a failed leader's last entries.
// Its next leader came after this side's, it has no voter of its own, and this side has a majority or may have one again.
func (s side) mayHaveOverruled(other side) bool {
	unknown := func(m state.Member) bool {
		return !state.Lists(s.Members, m.ID) && !slices.Contains(s.Former.IDs, m.ID)
	}
	return epoch.OverruledIn(other.History, s.History) != 0 && !slices.ContainsFunc(other.voters(), unknown) && (s.Working || s.canWorkWithout(other))
}

// neverKnew reports whether the other member joined only in its own history.
func (s side) neverKnew(other side) bool {
	at := epoch.ForkPoint(s.History, other.History)
	return s.hasNoTraceOf(other) || at != 0 && other.Since >= at && !s.removed(other)
}

func (s side) removed(other side) bool { return slices.Contains(s.Former.IDs, other.Member) }

func (s side) urls() (all []string) {
	for _, m := range s.Members {
		all = append(all, m.PeerURLs...)
	}
	return all
}

func (s side) ownURLs() []string {
	s.Members = slices.DeleteFunc(slices.Clone(s.Members), func(m state.Member) bool { return m.ID != s.Member })
	return s.urls()
}

func (s side) voters() []state.Member {
	return slices.DeleteFunc(slices.Clone(s.Members), func(m state.Member) bool { return m.Learner })
}

func (s side) alone() bool {
	return !slices.ContainsFunc(s.voters(), func(m state.Member) bool { return m.ID != s.Member })
}

// canWorkWithout reports whether this member and the voters that the other side lacks are a majority.
func (s side) canWorkWithout(other side) bool {
	left := slices.DeleteFunc(s.voters(), func(m state.Member) bool { return m.ID != s.Member && state.Lists(other.Members, m.ID) })
	return 2*len(left) > len(s.voters())
}
