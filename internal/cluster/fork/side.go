// Package fork stops a store whose replicas have different histories, until an operator chooses one.
//
// Voters whose disks were rolled back can commit other entries in place of acknowledged ones. Nothing on the disks
// shows which history is the original, and to give up either may drop acknowledged writes. So no replica guesses:
//
//  1. Two replicas that talk first test whether their histories conflict ([epoch.Conflict]).
//  2. If so, both sync a mark with the name of each history, and pass their marks to every replica that they talk to.
//     A replica with an open mark refuses clients and ends no lease. Raft goes on among those that agree.
//  3. An operator's choice is one committed entry, which names the marked histories and so closes those marks.
//     A replica in conflict quarantines its disk only if such an entry names its history.
//
// Only a replica with this cluster's random ID is heard, so a stranger cannot stop a store.
package fork

import (
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// A Side is one replica's account of its history.
type Side struct {
	Standing
	// History has the digest at its last entry.
	History epoch.History
	// Conflict says that the sender has found the two to be in conflict. Often only one of them has the means to.
	Conflict bool `json:",omitempty"`
	// Store and Lineage are given only for a disk that was set aside, whose replica may meet another cluster.
	Store   state.StoreID `json:",omitempty"`
	Lineage state.Lineage `json:",omitzero"`
}

// A Standing is the part of a Side that goes into messages which have the history already.
type Standing struct {
	Cluster uint64
	// Member joined at the index Since, which is zero for a read replica.
	Member, Since uint64
	// Replica, Revision and URLs go into a mark.
	Replica  string
	Revision int64
	URLs     []string `json:",omitempty"`
	// CommitDigest is the digest at the last commit.
	CommitDigest *epoch.Digest  `json:",omitempty"`
	Choice       state.Choice   `json:",omitzero"`
	Marks        []datadir.Mark `json:",omitempty"`
	// Loss is what an operator has accepted on release 5.
	Loss datadir.Loss `json:",omitzero"`
	// Blank is set while a disk has no entries. A member's history is then that of the leader which admitted it.
	Blank bool `json:",omitempty"`
	// SetAside is set if the account is of a disk that has been set aside.
	SetAside bool `json:",omitempty"`
}

// setHistory takes a history with all its digests, and keeps the two that a peer compares.
func (s *Side) setHistory(h epoch.History) {
	s.History = h.DigestedAt(h.Last)
	if sum, known := h.Digests.At(h.Committed); known {
		s.CommitDigest = &sum
	}
}

// committed returns the committed part of the history.
func (s Side) committed() epoch.History {
	h := s.History.Through(s.History.Committed)
	if s.CommitDigest != nil {
		h.Digests = epoch.DigestAt(h.Last, *s.CommitDigest)
	}
	return h
}

// CanJudge reports whether [Examiner.Meet], which returned this side, has had the last word on the other.
// It has not if the other is ahead, since the two may yet part.
func (s Side) CanJudge(other Side) bool {
	if s.Blank {
		return false
	}
	return s.Conflict || s.Cluster != other.Cluster || other.History.Committed <= s.History.Committed
}

// nameAt returns the name that the history had when index was its last commit.
func (s Side) nameAt(index uint64) epoch.Name {
	e := s.History.At(index)
	if e.First < s.Choice.Index && s.Choice.Index <= index {
		return epoch.Name{Cluster: s.Cluster, Term: e.Term, ID: s.Choice.ID}
	}
	return epoch.Name{Cluster: s.Cluster, Term: e.Term, ID: e.ID}
}

func (s Side) name() epoch.Name { return s.nameAt(s.History.Committed) }

// givenUpBy reports whether a choice in the other history has named this one.
//
// Replicas give way one by one, and those that are left elect a leader meanwhile. Its first entry holds
// nothing, so an epoch that has no other goes by the name of the one before.
func (s Side) givenUpBy(other Side) bool {
	for end := s.History.Committed; s.History.At(end).First != 0; end-- {
		if slices.Contains(other.Choice.GivenUp, s.nameAt(end)) {
			return true
		}
		if last := s.History.At(end); last.First != end || last.Opened == 0 {
			break
		}
	}
	return s.lostOnRelease5(other)
}

func (s Side) mark(foreign bool) datadir.Mark {
	return datadir.Mark{
		Name: s.name(), Foreign: foreign, Index: s.History.Committed, Digest: s.CommitDigest,
		Replica: s.Replica, Revision: s.Revision, URLs: s.URLs,
	}
}

// marksFrom returns the other's marks, with those that are not of this history flagged as foreign.
// A replica that lags can fit both sides of a fork, so its flags count only where this history cannot tell.
func (s Side) marksFrom(other Side, digests epoch.Digests) []datadir.Mark {
	marks := slices.Clone(other.Marks)
	for i, m := range marks {
		sum, known := digests.At(m.Index)
		switch {
		case m.Index == 0: // it names a whole cluster
		case m.Index <= s.History.Last:
			marks[i].Foreign = s.nameAt(m.Index) != m.Name || known && m.Digest != nil && *m.Digest != sum
		case s.nameAt(s.History.Last) == m.Name:
			marks[i].Foreign = false
		case s.Conflict || other.nameAt(min(m.Index, other.History.Last)) != m.Name:
			// Only a fellow that has this history can vouch for it. To list too much is the safe error.
			marks[i].Foreign = true
		}
	}
	return marks
}

func urlsOf(own []string, members []state.Member) []string {
	urls := slices.Clone(own)
	for _, m := range members {
		for _, url := range m.PeerURLs {
			if !slices.Contains(urls, url) {
				urls = append(urls, url)
			}
		}
	}
	return urls
}
