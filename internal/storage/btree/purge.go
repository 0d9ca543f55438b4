package btree

import "slices"

// A purge removes from the file all that had been deleted when it began, and
// makes the file as short as it can be.
type purge struct {
	phase int
	drain drain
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
func (f *File) Purge() { f.cleaner.purge = new(purge) }

// Purging reports whether a purge has yet to end.
func (f *File) Purging() bool { return f.cleaner.purge != nil }

// drainOf returns the drain, if a tree is next for it in this commit.
func (c *cleaner) drainOf(tree int) *drain {
	if p := c.purge; p != nil && p.phase == drainPhase && p.drain.tree == tree && p.drain.groups > 0 {
		return &p.drain
	}
	return nil
}

func (c *cleaner) stepPurge() (Cleaning, error) {
	p := c.purge
	if p.drain.tree < Trees {
		p.drain.groups = drainStep
		return Cleaning{More: true, Commit: true}, nil
	}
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
