package backend

import (
	"bytes"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
)

// A Sweep is compaction's access to one file. It is a Reader of that file as
// of the commit being prepared, and of its own writes; its Mark is that
// commit's. It does not see later batches, and what they write hides what it
// writes. Its writes reach the file together, in that commit.
//
// The records that it deletes are only listed, and it can read them still.
type Sweep struct {
	layers
	records []btree.ID
}

// Put sets a key in the file. It copies both slices.
func (s *Sweep) Put(b Bucket, key, value []byte) {
	s.upper.set(b, put(bytes.Clone(key), bytes.Clone(value)))
}

// Delete removes a key, which must have no weight, from the file. It copies the slice.
func (s *Sweep) Delete(b Bucket, key []byte) {
	if b == Records {
		s.records = append(s.records, recordID(key))
	} else {
		s.upper.set(b, change{key: bytes.Clone(key)})
	}
}

// size counts the sweep's writes as an overlay would.
func (s *Sweep) size() int { return s.upper.bytes + len(s.records)*(RecordKeySize+entryOverhead) }

// addTo adds the sweep's writes to a batch, in which they hide any of the same keys.
func (s *Sweep) addTo(batch *btree.Batch) {
	own := batchOf(s.mark, s.upper)
	for b := range batch.Trees {
		batch.Trees[b] = overlaid(batch.Trees[b], own.Trees[b], func(x, y btree.Change) int { return bytes.Compare(x.Key, y.Key) })
	}
	slices.SortFunc(s.records, btree.ID.Compare)
	removals := make([]btree.Record, 0, len(s.records))
	for _, id := range slices.Compact(s.records) {
		removals = append(removals, btree.Record{ID: id})
	}
	batch.Records = overlaid(batch.Records, removals, func(x, y btree.Record) int { return x.ID.Compare(y.ID) })
}

// overlaid merges two sorted lists. An element of newer hides its equal in older.
func overlaid[T any](older, newer []T, compare func(T, T) int) []T {
	if len(newer) == 0 {
		return older
	}
	merged := make([]T, 0, len(older)+len(newer))
	for _, next := range newer {
		for ; len(older) > 0 && compare(older[0], next) <= 0; older = older[1:] {
			if compare(older[0], next) < 0 {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, next)
	}
	return append(merged, older...)
}

// sweep runs steps of compaction until none is left or they have done enough.
// A flush of the smallest records has fewer than those steps remove, so
// compaction keeps up at any rate of writes.
func (g *generation) sweep(changes *overlay, mark Mark) (_ *Sweep, err error) {
	h := g.handle
	s := &Sweep{layers: layers{upper: noChanges.fork(), lower: changes, base: g.base, mark: mark}}
	longest := maxSweepTime
	if g.replaying.Load() {
		longest = maxSweepTimeInReplay
	}
	for began := time.Now(); ; {
		g.sweeping, err = h.opts.Sweep(s)
		enough := s.size() >= h.limits.sweepBytes+g.growth.bytes() || time.Since(began) > longest
		if err != nil || !g.sweeping || enough || g.ended() {
			return s, err
		}
	}
}
