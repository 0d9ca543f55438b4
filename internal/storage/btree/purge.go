package btree

import "slices"

// A purge removes from the file all that had been deleted when it began, and
// makes the file as short as it can be.
type purge struct {
	phase int
	// drained is the commit that ended the drain. Later extents have no old garbage.
	drained uint64
}

const (
	drainPhase  = iota // commits empty the trees' buffers
	cleanPhase         // every extent with garbage is rewritten
	shrinkPhase        // the file is cut short, and its holes are erased
)

// Purge makes the calls of Clean and Commit that follow remove all that has been
// deleted so far, except what open snapshots hold. It starts a running purge again.
func (f *File) Purge() {
	f.Drain()
	f.cleaner.purge = new(purge)
}

// PurgeHoles is the last phase of a purge alone, for what snapshots have let go of since one.
func (f *File) PurgeHoles() {
	f.cleaner.purge = &purge{phase: shrinkPhase}
	f.cleaner.startShrinking()
}

// LastCommit returns the number of the last commit.
func (f *File) LastCommit() uint64 { return f.root.Commit }

// Holds reports whether anything that was let go of by a commit has yet to become a hole.
func (f *File) Holds(commit uint64) bool {
	f.reclaim()
	return f.space.retiredBy(0, commit) > 0
}

// Purging reports whether a purge has yet to end.
func (f *File) Purging() bool { return f.cleaner.purge != nil }

// Drain makes the calls of Clean and Commit that follow empty every buffer once. Until
// then, the entries that a buffer hides count as live. It starts a running drain again.
func (f *File) Drain() { f.cleaner.drain = new(drain) }

// Draining reports whether a drain has yet to end.
func (f *File) Draining() bool { return f.cleaner.drain != nil }

// drainOf returns the drain, if a tree is next for it in this commit.
func (c *cleaner) drainOf(tree int) *drain {
	if d := c.drain; d != nil && d.tree == tree && d.groups > 0 {
		return d
	}
	return nil
}

// stepDrain gives the next commit its share of the drain, and reports whether there is one.
func (c *cleaner) stepDrain() bool {
	if c.drain == nil || c.drain.tree == Trees {
		c.drain = nil
		return false
	}
	c.drain.groups = drainStep
	return true
}

func (c *cleaner) stepPurge() (Cleaning, error) {
	p := c.purge
	if p.phase == drainPhase {
		p.phase, p.drained = cleanPhase, c.file.root.Commit
	}
	stale := func(e *extent) bool { return e.born <= p.drained && (e.dead != nil || e.live() < smallestExtent/2) }
	for heap, h := range c.file.heaps {
		if first := slices.IndexFunc(h.extents, stale); first >= 0 {
			end := first + 1
			for end < min(first+maxWindow, len(h.extents)) && stale(h.extents[end]) {
				end++
			}
			return Cleaning{More: true}, c.merge(heap, first, end)
		}
	}
	p.phase = shrinkPhase
	c.startShrinking()
	return Cleaning{More: true, Commit: true}, nil
}

// endPurge erases what is left in the holes, if the shrinking was a purge's.
func (c *cleaner) endPurge() error {
	if c.purge == nil {
		return nil
	}
	c.purge = nil
	f := c.file
	for _, hole := range append(slices.Clone(f.space.holes), run{f.space.end, f.length - f.space.end}) {
		if hole.size > 0 {
			if err := f.device.Punch(stepPunch, hole.offset, hole.size); err != nil {
				return err
			}
		}
	}
	return nil
}
