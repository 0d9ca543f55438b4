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
type Sweep struct {
	layers
	tally                      *tally
	busy, thorough, unfinished bool
	passed                     int64
}

// Busy reports that writes are arriving fast and nobody needs the garbage gone,
// so that it may be spared; see Thin. It is the same for all steps of one flush.
func (s *Sweep) Busy() bool { return s.busy }

// Unfinished says that spared garbage may remain after this step. Another step
// then follows within a second, or at once if someone is waiting, even if this
// one reports no more to do. The file does not count as swept.
func (s *Sweep) Unfinished() { s.unfinished = true }

// Passed says that this step found garbage among so many revisions. A busy
// store paces its steps by that, and does not count those that found none.
func (s *Sweep) Passed(revisions int64) { s.passed += revisions }

// Committed returns the file as a crash would leave it, without this flush.
func (s *Sweep) Committed() Reader { return s.base.reader() }

// Put sets a key in the file. It copies both slices.
func (s *Sweep) Put(b Bucket, key, value []byte) {
	s.upper.set(b, put(bytes.Clone(key), bytes.Clone(value)))
}

// Delete removes a key from the file. It copies the slice.
func (s *Sweep) Delete(b Bucket, key []byte) { s.upper.set(b, change{key: bytes.Clone(key)}) }

const (
	// maxSweepTime bounds steps that read much and remove little.
	maxSweepTime = 100 * time.Millisecond
	// sparingQuotaPercent is where sparing ends, so that garbage can neither raise
	// the space alarm nor keep it from clearing.
	sparingQuotaPercent = 90
)

func (g *generation) newSweep(changes *overlay, mark Mark) *Sweep {
	h := g.handle
	thorough := g.sweepAwaited() || g.defrag != nil || g.base.inUse >= h.opts.Quota/100*sparingQuotaPercent
	return &Sweep{
		layers: layers{upper: noChanges.fork(), lower: changes, base: g.base, mark: mark},
		tally:  &g.tally, thorough: thorough, busy: g.writes.update(mark.Revision) >= h.limits.busyRate && !thorough,
	}
}

// sweep runs steps of compaction until none is left or they have done enough.
func (g *generation) sweep(s *Sweep, enough func() bool) error {
	for began := time.Now(); ; {
		s.unfinished = false
		more, err := g.handle.opts.Sweep(s)
		g.spared, g.sweeping = s.unfinished, more || (s.unfinished && s.thorough)
		if err != nil || !g.sweeping || enough() || time.Since(began) > maxSweepTime || g.ended() {
			return err
		}
	}
}

// sweepAwaited reports whether someone needs all garbage gone.
func (g *generation) sweepAwaited() bool {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sweepWaiters.Load() > 0 || (g.queuedDefrag != nil && g.queuedDefrag.floor > g.swept)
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
