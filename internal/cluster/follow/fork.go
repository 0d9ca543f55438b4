package follow

// Voters whose disks were rolled back go on with other entries at indexes that a read
// replica has applied. The terms show that, unless a term has been used again.

import (
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
)

func lastApplied(disk *store.Store) raftlog.Position {
	view := disk.Backend.Pin()
	defer view.Release()
	return raftlog.Position{Index: view.Mark().Index, Term: view.Mark().Term}
}

// contradicts reports whether what a disk has applied rules out another replica's committed entry.
func contradicts(disk *store.Store, theirs raftlog.Position) bool {
	own := lastApplied(disk)
	if theirs.Index == 0 || own.Index == 0 {
		return false
	}
	if contrary := theirs.Contradicts(own); contrary || theirs.Index >= own.Index {
		return contrary
	}
	// During a swap the log may still have entries that were never committed.
	if term, err := disk.Log.Term(own.Index); err != nil || term != own.Term {
		return false
	}
	term, err := disk.Log.Term(theirs.Index)
	return err == nil && term != theirs.Term
}
