package backend

import (
	"bytes"
	"runtime/debug"
	"time"
)

// A Sweep is compaction's access to one file. It is a Reader of that file as
// of the commit being prepared, and of its own writes; its Mark is that
// commit's. It does not see later batches, and what they write hides what it
// writes.
//
// Its deletions may reach the file in several commits, in the order of buckets
// and keys, and its puts go with the last of them. So a cursor that it puts never
// gets ahead of its removals, but after a crash they may be half done.
type Sweep struct{ layers }

// Put sets a key in the file. It copies both slices.
func (s *Sweep) Put(b Bucket, key, value []byte) {
	s.upper.set(b, put(bytes.Clone(key), bytes.Clone(value)))
}

// Delete removes a key from the file. It copies the slice.
func (s *Sweep) Delete(b Bucket, key []byte) { s.upper.set(b, change{key: bytes.Clone(key)}) }

// maxSweepTime bounds steps that read much and remove little.
const maxSweepTime = 100 * time.Millisecond

// sweep runs steps of compaction, up to a budget of bytes, and returns their writes.
func (g *generation) sweep(changes *overlay, mark Mark, budget int) (*overlay, error) {
	s := &Sweep{layers{upper: noChanges.fork(), lower: changes, base: g.base, mark: mark}}
	for began := time.Now(); ; {
		var err error
		g.sweeping, err = g.handle.opts.Sweep(s)
		if err != nil || !g.sweeping || s.upper.bytes >= budget || time.Since(began) > maxSweepTime || g.ended() {
			return s.upper, err
		}
	}
}

// split divides a sweep's writes among commits that each rewrite at most limit
// leaves. bbolt holds every page of a commit in memory, and old revisions are so
// scattered that a few thousand removals touch a hundred megabytes.
func (t *tree) split(writes *overlay, limit int) (parts []*overlay, err error) {
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	part, leaves, at := noChanges.fork(), 0, cursor{tree: t}
	for b, c := range writes.all() {
		if c.value != nil {
			continue
		}
		if b != at.bucket || !at.covers(c.key) {
			at.bucket = b
			at.leaf, at.nextLeaf = t.leafFor(t.roots[b], c.key)
			if leaves++; leaves > limit {
				parts, part, leaves = append(parts, part), noChanges.fork(), 1
			}
		}
		part.set(b, c)
	}
	for b, c := range writes.all() {
		if c.value != nil {
			part.set(b, c)
		}
	}
	return append(parts, part), nil
}
