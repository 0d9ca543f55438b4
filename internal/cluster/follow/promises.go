package follow

// A read index can overtake entries that still lie in the feed's socket. If the upstream was
// reverted with its memory in between, those are of a lost history, and its run is still the same.

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
)

// maxPromises is several seconds of read rounds, which outlasts the reads that wait for them.
const maxPromises = 4096

// promises are the digests at the read indexes that the log has yet to reach.
type promises struct {
	mu      sync.Mutex // also keeps the log from growing between a comparison and its promise
	pending []promise
}

type promise struct {
	index uint64
	sum   epoch.Digest
}

// appendPromise forgets the oldest if there are too many.
func appendPromise(all []promise, p promise) []promise {
	return append(all[max(len(all)-maxPromises, 0):], p)
}

// Promise reports whether a read index that came from a member with this history holds.
// If so, no entry that contradicts it is taken from the feed.
func (f *Follower) Promise(from uint64, theirs epoch.History) bool {
	if f.Store.Partial() {
		return f.milestones.promise(from, theirs.Digests) && epoch.Compare(f.Store.History(), theirs) != epoch.Forked
	}
	p := &f.promises
	p.mu.Lock()
	defer p.mu.Unlock()
	own := f.Store.History()
	if index, sum := theirs.Digests.Last(); index > own.Last {
		p.pending = appendPromise(p.pending, promise{index, sum})
	}
	return epoch.Compare(own, theirs) != epoch.Forked
}

// appendIfKept logs entries unless they break a promise. Those that they break are dropped too,
// as the entries will come again only from a feed that has been compared since.
func (p *promises) appendIfKept(disk *store.Store, entries []*raftpb.Entry, hard *raftpb.HardState) (kept bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept = true
	if last := entries[len(entries)-1].GetIndex(); slices.ContainsFunc(p.pending, func(due promise) bool { return due.index <= last }) {
		digests := datadir.Digest(disk.History().Digests.Only(entries[0].GetIndex()-1), entries)
		p.pending = slices.DeleteFunc(p.pending, func(due promise) bool {
			sum, known := digests.At(due.index)
			kept = kept && (!known || sum == due.sum)
			return due.index <= last
		})
	}
	if kept {
		disk.Append(entries, hard)
	}
	return kept
}
