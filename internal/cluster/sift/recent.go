package sift

import (
	"math"
	"sort"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	recentBytes = 8 << 20
	// itemOverhead is about what an event, a common entry or a milestone takes in memory beside its bytes.
	itemOverhead = 128
)

// recentChanges are those of the common entries and the floor, of which the file keeps no history.
// Every whole replica keeps them, so that any can take over another's partial replicas.
type recentChanges struct {
	// There are all since the index after, through last.
	after, last uint64
	floor       int64
	batches     []recentBatch
	bytes       int
}

type recentBatch struct {
	// It has the entries after one index, through another. Other replicas cut theirs elsewhere.
	after, index uint64
	floor        int64
	common       []state.CommonEntry
}

func sizeOf(common []state.CommonEntry) int {
	size := itemOverhead
	for _, e := range common {
		size += itemOverhead + len(e.Key) + len(e.Value)
	}
	return size
}

// add reports whether a batch has changed either.
func (r *recentChanges) add(mark backend.Mark, common []state.CommonEntry) bool {
	before := r.last
	if r.last = mark.Index; len(common) == 0 && mark.Floor == r.floor {
		return false
	}
	r.floor, r.batches = mark.Floor, append(r.batches, recentBatch{before, mark.Index, mark.Floor, common})
	for r.bytes += sizeOf(common); int64(r.bytes) > memory.Budget(recentBytes); r.batches = r.batches[1:] {
		r.after, r.bytes = r.batches[0].index, r.bytes-sizeOf(r.batches[0].common)
		r.batches[0] = recentBatch{}
	}
	return true
}

func (r *recentChanges) reaches(index uint64) bool { return index != 0 && index >= r.after }

// between returns the batches that end after one index, and no later than another.
func (r *recentChanges) between(after, through uint64) []recentBatch {
	endedBy := func(index uint64) int {
		return sort.Search(len(r.batches), func(i int) bool { return r.batches[i].index > index })
	}
	return r.batches[endedBy(after):endedBy(through)]
}

// straddles reports whether an index lies inside a batch, so that its changes may have come before or after.
func (r *recentChanges) straddles(index uint64) bool {
	later := r.between(index, math.MaxUint64)
	return len(later) > 0 && later[0].after < index
}
