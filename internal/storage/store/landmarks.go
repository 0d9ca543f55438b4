package store

// A landmark is a committed entry that ends or begins a term. Terms never fall along
// a log, so landmarks tell the term of every entry between them, long after it has been
// trimmed. Each is true by itself: one that is lost only leaves a stretch unknown.

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// maxLandmarks covers the last 128 leaders.
const maxLandmarks = 256

// landmarks are those that the log no longer has.
type landmarks struct {
	mu    sync.Mutex
	known []raftlog.Position
	// unsaved is set while the identity file lacks some.
	unsaved, saving bool
	saves           sync.WaitGroup
}

// Landmarks returns those of the committed history, oldest first.
func (s *Store) Landmarks() []raftlog.Position {
	l := &s.landmarks
	l.mu.Lock()
	defer l.mu.Unlock()
	return mergeLandmarks(l.known, s.loggedLandmarks(s.LastIndex()))
}

// TrimmedContradicts reports whether the entries that the log no longer has rule out another. It may run beside Trim.
func (s *Store) TrimmedContradicts(other raftlog.Position) bool {
	l := &s.landmarks
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.known, other.Contradicts)
}

// KeepLandmarks takes landmarks of entries that the log is about to lose, or that a file has brought.
func (s *Store) KeepLandmarks(more []raftlog.Position) {
	if len(more) == 0 || s.Identity().ReadReplica { // which never leads
		return
	}
	l := &s.landmarks
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known, l.unsaved = mergeLandmarks(l.known, more), true
}

// loggedLandmarks returns the log's, up to an index.
func (s *Store) loggedLandmarks(last uint64) (found []raftlog.Position) {
	at := func(index uint64) raftlog.Position {
		term, _ := s.Log.Term(index) // the caller is the one who trims
		return raftlog.Position{Index: index, Term: term}
	}
	last = min(last, s.Log.HardState().GetCommit(), s.LastIndex())
	for from := at(s.FirstIndex() - 1); from.Index < last && from.Term < at(last).Term; {
		end := from.Index + uint64(sort.Search(int(last-from.Index), func(i int) bool { return at(from.Index+uint64(i)+1).Term > from.Term }))
		from = at(end + 1)
		found = append(found, at(end), from)
	}
	return found
}

// mergeLandmarks keeps the newest of both. Where they cannot be of one history, fresh wins.
func mergeLandmarks(old, fresh []raftlog.Position) []raftlog.Position {
	all := slices.DeleteFunc(slices.Clone(old), func(p raftlog.Position) bool { return slices.ContainsFunc(fresh, p.Contradicts) })
	all = append(all, fresh...)
	slices.SortFunc(all, func(a, b raftlog.Position) int { return cmp.Compare(a.Index, b.Index) })
	all = slices.Compact(all)
	return all[max(len(all)-maxLandmarks, 0):]
}

// saveLandmarks does not block. Trimming does not wait for it, since a full disk may need the room first.
func (s *Store) saveLandmarks() {
	l := &s.landmarks
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.unsaved || l.saving {
		return
	}
	known := l.known
	l.unsaved, l.saving = false, true
	l.saves.Go(func() {
		err := s.UpdateIdentity(func(id *datadir.Identity) { id.Landmarks = known })
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unsaved, l.saving = l.unsaved || err != nil, false
	})
}
