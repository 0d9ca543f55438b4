package fork

// The file records former members only from the fourth version on, and the first two releases
// could repeat a term, which hides where a fork began. For such forks, the log shows who was removed.

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// searchBytes is how much of the log is read at a time.
const searchBytes = 1 << 20

// removals are those found in the log so far.
type removals struct {
	mu     wait.Mutex
	logged state.Former
}

// extend takes the record of a file at this index as far back as the log goes.
func (r *removals) extend(disk *store.Store, recorded state.Former, applied uint64) state.Former {
	r.mu.Lock()
	defer r.mu.Unlock()
	if start := disk.FirstIndex() - 1; r.logged.Through < start {
		r.logged = state.Former{Since: start, Through: start}
	}
	end := cmp.Or(recorded.Since, applied)
	for r.logged.Through < end {
		entries, err := disk.Log.Entries(r.logged.Through+1, end+1, searchBytes)
		if err != nil || len(entries) == 0 { // as when they have just been trimmed
			return recorded
		}
		for _, e := range entries {
			if e.GetType() != raftpb.EntryConfChange {
				continue
			}
			// A malformed one changed nothing.
			if change, _ := apply.FromLog(e).Command.MemberChange(); change.Kind == state.MemberRemove || change.Kind == state.MemberReplace {
				r.logged.IDs = append(r.logged.IDs, change.ID)
			}
		}
		r.logged.Through += uint64(len(entries))
	}
	if r.logged.Since > end {
		return recorded
	}
	return state.Former{Since: r.logged.Since, Through: applied, IDs: slices.Concat(r.logged.IDs, recorded.IDs)}
}
