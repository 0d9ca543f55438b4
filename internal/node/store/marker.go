package store

// A change of members is reported only once a marker has followed it in the log,
// on any kind of replica. raftnode/membership.go says why.

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

// UnmarkedChange returns the index of a change of members after which the log, up
// to index, has nothing but the first entries of leaders. It is zero if there is none.
func (s *Store) UnmarkedChange(index uint64) uint64 {
	for ; index >= s.FirstIndex() && index <= s.LastIndex(); index-- {
		entries, _ := s.Log.Entries(index, index+1, 0) // or it has just been trimmed
		if len(entries) == 0 {
			break
		}
		if entries[0].GetType() == raftpb.EntryConfChange {
			return index
		}
		if before, err := s.Log.Term(index - 1); err != nil {
			break
		} else if before == entries[0].GetTerm() {
			return 0
		}
	}
	return s.unmarkedInFile(index)
}

// unmarkedInFile is UnmarkedChange for an index that the log lacks.
func (s *Store) unmarkedInFile(index uint64) uint64 {
	view := s.Backend.Pin()
	defer view.Release()
	span, _ := state.LastUnmarked(view) // an unreadable file stops the replica anyway
	if index < span.Change || index > span.Last {
		return 0
	}
	return span.Change
}

// AwaitMarker returns once the membership as of an applied index may be reported.
func (s *Store) AwaitMarker(ctx context.Context, index uint64) error {
	for ; s.UnmarkedChange(index) != 0; index++ {
		if err := s.Applier.Await(ctx, index+1); err != nil {
			return err
		}
	}
	return nil
}
