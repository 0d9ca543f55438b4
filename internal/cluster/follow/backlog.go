package follow

// A read replica applies all that it has received, which can take seconds. So its
// history is compared by its log, which can be that far ahead of its file.

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
)

var errForked = errors.New("the upstream has another history")

// lastReceived is the entry that a new feed would follow.
func (f *Follower) lastReceived() raftlog.Position {
	index := f.received.Load()
	if term, err := f.Store.Log.Term(index); err == nil {
		return raftlog.Position{Index: index, Term: term}
	}
	return lastApplied(f.Store) // a swap has emptied the log
}

// receivedAnother reports whether an entry's index has been received already, in another term.
func (f *Follower) receivedAnother(e *raftpb.Entry) bool {
	if e.GetIndex() > f.received.Load() {
		return false
	}
	term, err := f.Store.Log.Term(e.GetIndex())
	return err == nil && term != e.GetTerm()
}

// willApply reports whether a member has an entry in its log, as committed. A read replica's log may be from an earlier run.
func willApply(disk *store.Store, entry raftlog.Position) bool {
	if disk.Identity().ReadReplica || entry.Index > disk.Log.HardState().GetCommit() {
		return false
	}
	term, err := disk.Log.Term(entry.Index)
	return err == nil && term == entry.Term
}
