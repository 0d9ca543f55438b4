package store

import (
	"slices"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// Dispute returns the unsettled difference between this disk's state and other voters', or nil.
func (s *Store) Dispute() *datadir.Dispute { return s.dispute.Load() }

// Disputed reports whether there is one. Nothing may then be answered from the state.
func (s *Store) Disputed() bool { return s.Dispute() != nil }

// Distrusted reports whether the state is in dispute, or its history is in conflict or may be.
// The replica then serves no client.
func (s *Store) Distrusted() bool { return s.Disputed() || s.Forked() || s.Unjudged() }

// Unopposed reports whether there is one whose other side is not among these members.
func (s *Store) Unopposed(members []state.Member) bool {
	open := s.Dispute()
	return open != nil && !slices.ContainsFunc(members, func(m state.Member) bool { return slices.Contains(open.With, m.ID) })
}

// NoteDispute records that these voters' state differs at index. That holds at
// once, and whether or not it can be saved.
func (s *Store) NoteDispute(index uint64, voters []uint64) error {
	dispute := datadir.Dispute{Index: index}
	if known := s.Dispute(); known != nil {
		dispute = *known
	}
	dispute.With = slices.Compact(slices.Sorted(slices.Values(slices.Concat(dispute.With, voters))))
	s.dispute.Store(&dispute)
	if saved := s.Identity().Dispute; saved != nil && slices.Equal(saved.With, dispute.With) {
		return nil
	}
	return s.UpdateIdentity(func(id *datadir.Identity) { id.Dispute = &dispute })
}

// DropOpponent takes a voter off the other side, until a restart or the next NoteDispute that names it.
func (s *Store) DropOpponent(voter uint64) {
	if known := s.Dispute(); known != nil {
		others := slices.DeleteFunc(slices.Clone(known.With), func(id uint64) bool { return id == voter })
		s.dispute.CompareAndSwap(known, &datadir.Dispute{Index: known.Index, With: others})
	}
}

// SettleDispute ends the dispute, whether or not that can be saved. It must not be called during NoteDispute.
func (s *Store) SettleDispute() error {
	var index uint64
	if open := s.Dispute(); open != nil {
		index = open.Index
	}
	defer s.dispute.Store(nil) // last, so that no read replica is fed before it can be told
	return s.UpdateIdentity(func(id *datadir.Identity) { id.Dispute, id.Cleared = nil, max(id.Cleared, index) })
}

// NoteCleared records that the state is not one that lost the dispute at index.
func (s *Store) NoteCleared(index uint64) error {
	if index <= s.Identity().Cleared {
		return nil
	}
	return s.UpdateIdentity(func(id *datadir.Identity) { id.Cleared = max(id.Cleared, index) })
}
