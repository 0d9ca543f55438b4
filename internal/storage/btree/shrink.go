package btree

import (
	"cmp"
	"slices"
)

// The file shrinks once holes are an eighth of it and leastHoles, or once three quarters of it and leastFree are free.
const leastHoles, leastFree = 64 << 20, 4 << 20

// shrink moves the extent that is nearest to the end of the file into a hole, so that the end can be cut off.
func (c *cleaner) shrink() (Cleaning, error) {
	f := c.file
	last := c.lastExtent()
	holes := f.space.freeBelow(last.Offset)
	i := f.space.firstFit(last.liveBlocks())
	fits := i >= 0 && f.space.holes[i].offset < last.Offset
	if !c.shrinking {
		if !c.worthShrinking(last, holes, fits) {
			cut := f.length-f.space.end >= truncateStep/2+c.leeway
			return Cleaning{More: cut, Commit: cut}, nil
		}
		c.startShrinking()
	}
	if fits && holes >= f.length/256 && last.born <= c.lastMovable {
		c.stuck = 0
		return Cleaning{More: true}, c.move(last)
	}
	// What was moved is free only a commit or two later, and may make room for more.
	if c.stuck <= recentCommits || f.length-f.space.end >= truncateStep {
		return Cleaning{More: true, Commit: true}, nil
	}
	if !fits && holes >= f.length/32 && c.newestOldPin() == 0 {
		if row := c.sparsest(last, c.began); row != nil {
			return Cleaning{More: true, Commit: true}, c.vacate(row)
		}
	}
	c.shrinking = false
	return Cleaning{More: c.mostlyFree()}, c.endPurge() // the last commit may have emptied it, and none need follow
}

// worthShrinking takes the last extent, the bytes in the holes below it, and whether it fits one of them.
func (c *cleaner) worthShrinking(last placed, holes int64, fits bool) bool {
	f, mostlyFree := c.file, c.mostlyFree()
	if !mostlyFree && holes < max(f.length/8, leastHoles)+c.leeway || c.newestOldPin() != 0 {
		return false
	}
	// What is free past the last extent takes only commits to cut off, even if the manifest lies beyond it.
	return fits || mostlyFree && f.freeBytes()-holes >= f.length/4 || c.sparsest(last, f.nextCommit()) != nil
}

func (c *cleaner) mostlyFree() bool {
	return c.file.freeBytes() >= max(c.file.length/4*3, leastFree)+c.leeway
}

// freeBytes counts the holes, and the end that is yet to be cut off.
func (f *File) freeBytes() int64 { return f.space.freeBelow(f.length) + f.length - f.space.end }

// startShrinking allows for the commits that the cleaner's last merges take to free their
// space. Later extents have had the choice of all holes, so the moving ends whatever is written.
func (c *cleaner) startShrinking() {
	c.shrinking, c.stuck, c.began = true, 0, c.file.nextCommit()
	c.lastMovable = c.began + recentCommits
}

// A placed is an extent and its heap.
type placed struct {
	*extent
	heap int
}

func (c *cleaner) allExtents(yield func(placed) bool) {
	for i, h := range c.file.heaps {
		for _, e := range h.extents {
			if !yield(placed{e, i}) {
				return
			}
		}
	}
}

func (c *cleaner) lastExtent() placed {
	last := placed{extent: new(extent)}
	for e := range c.allExtents {
		if e.Offset > last.Offset {
			last = e
		}
	}
	return last
}

func (c *cleaner) move(e placed) error {
	place := slices.Index(c.file.heaps[e.heap].extents, e.extent)
	return c.merge(e.heap, place, place+1)
}

// A row is extents that are neighbours in the file, and the range that they fill together with the holes around them.
type row struct {
	extents  []placed
	from, to int64
}

// sparsest returns the row with the most in its holes, among the extents that were written up to a commit.
// It returns nil unless those holes, once joined, would take the last extent and be worth the writing.
func (c *cleaner) sparsest(last placed, born uint64) (best *row) {
	all := slices.SortedFunc(c.allExtents, func(a, b placed) int { return cmp.Compare(a.Offset, b.Offset) })
	freeBefore := make([]int64, len(all)) // in all the holes below each extent
	holes, free := c.file.space.holes, int64(0)
	for i, e := range all {
		for ; len(holes) > 0 && holes[0].offset < e.Offset; holes = holes[1:] {
			free += holes[0].size
		}
		freeBefore[i] = free
	}
	most, from, freeOutside := last.liveBlocks()-1, int64(rootsSize), int64(0)
	for first := range all {
		for end := first + 1; end <= first+maxWindow && end < len(all) && all[end-1].born <= born; end++ {
			if free, to := freeBefore[end]-freeOutside, all[end].Offset; free > most && free >= (to-from)/8 {
				most, best = free, &row{all[first:end], from, to}
			}
		}
		from, freeOutside = all[first].run().end(), freeBefore[first]
	}
	return best
}

// vacate makes one hole of a row, a commit or two later. Its extents may go to the end of
// the file meanwhile, and so must be allowed to come back. None of them is in a row again.
func (c *cleaner) vacate(r *row) error {
	f := c.file
	f.space.withhold(r.from, r.to, f.nextCommit())
	c.stuck, c.lastMovable = 0, f.nextCommit()+recentCommits
	for _, e := range r.extents {
		if err := c.move(e); err != nil {
			return err
		}
	}
	return nil
}
