package backend

import (
	"bytes"
	"time"
)

// A Sweep is compaction's access to one file. It is a Reader of that file as
// of the commit being prepared, and of its own writes; its Mark is that
// commit's. It does not see later batches, and what they write hides what it
// writes. Its writes reach the file together, in that commit.
type Sweep struct{ layers }

// Put sets a key in the file. It copies both slices.
func (s *Sweep) Put(b Bucket, key, value []byte) {
	s.upper.set(b, put(bytes.Clone(key), bytes.Clone(value)))
}

// Delete removes a key, which must have no weight, from the file. It copies the slice.
func (s *Sweep) Delete(b Bucket, key []byte) { s.upper.set(b, change{key: bytes.Clone(key)}) }

// maxSweepTime bounds steps that read much and remove little.
const maxSweepTime = 250 * time.Millisecond

// sweep runs steps of compaction until none is left or they have done enough,
// and returns their writes. A flush of the smallest records has fewer than
// those steps remove, so compaction keeps up at any rate of writes.
func (g *generation) sweep(changes *overlay, mark Mark) (_ *overlay, err error) {
	h := g.handle
	s := &Sweep{layers{upper: noChanges.fork(), lower: changes, base: g.base, mark: mark}}
	for began := time.Now(); ; {
		g.sweeping, err = h.opts.Sweep(s)
		enough := s.upper.bytes >= h.limits.sweepBytes || time.Since(began) > maxSweepTime
		if err != nil || !g.sweeping || enough || g.ended() {
			return s.upper, err
		}
	}
}
