package follow

// Voters whose disks were rolled back go on with other entries at indexes that a read
// replica has applied. The terms show that, since none is used again (see raftnode/terms.go).

import (
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
)

func lastApplied(disk *store.Store) raftlog.Position {
	view := disk.Backend.Pin()
	defer view.Release()
	return raftlog.Position{Index: view.Mark().Index, Term: view.Mark().Term}
}

// kinship is what a disk can tell of another replica's history.
type kinship int

const (
	shared kinship = iota
	forked
	undecided
)

// compare judges another replica's committed entry, for a disk whose leader is in this term.
func compare(disk *store.Store, term uint64, theirs raftlog.Position) kinship {
	own := lastApplied(disk)
	switch {
	case theirs.Index == 0 || own.Index == 0:
		return shared
	case theirs.Contradicts(own) || theirs.Index < own.Index && pastContradicts(disk, own, theirs):
		return forked
	case theirs.Index > own.Index && theirs.Term != max(term, own.Term):
		// Only the entries that it has yet to apply will show whether the leader has that one.
		return undecided
	}
	return shared
}

// recompare fails once this replica has gone another way than a downstream that was ahead of it.
func (s *Server) recompare(d *downstream) error {
	if d.ahead.Index == 0 {
		return nil
	}
	reached := s.Store.Applier.Applied() >= d.ahead.Index
	if compare(s.Store, d.ahead.Term, d.ahead) == forked {
		return errForked
	}
	if reached {
		d.ahead = raftlog.Position{}
	}
	return nil
}

// pastContradicts reports whether the entries before a disk's last rule out theirs.
func pastContradicts(disk *store.Store, own, theirs raftlog.Position) bool {
	// During a swap the log may still have entries that were never committed.
	if term, err := disk.Log.Term(own.Index); err == nil && term == own.Term {
		if term, err := disk.Log.Term(theirs.Index); err == nil {
			return term != theirs.Term
		}
	}
	return disk.TrimmedContradicts(theirs)
}
