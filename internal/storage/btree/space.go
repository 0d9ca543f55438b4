package btree

import (
	"cmp"
	"slices"
)

// A run is a range of the file, in whole blocks.
type run struct{ offset, size int64 }

func (r run) end() int64 { return r.offset + r.size }

func byOffset(a, b run) int { return cmp.Compare(a.offset, b.offset) }

// An extent is cut to fit the hole that it goes into, within these sizes. Any
// cut of a heap will do, so holes fill exactly and the file does not fragment.
const (
	smallestExtent = 512 << 10
	usualExtent    = 1 << 20
	largestExtent  = usualExtent + smallestExtent
)

// space knows which parts of the file are free. It is not stored: whatever the
// manifest does not name is free. It gives out the lowest hole that fits, so the
// end of the file tends to empty.
type space struct {
	holes   []run // in order, and never next to each other or to the end
	end     int64 // nothing is in use from here on
	retired []retiredRun
}

// A retiredRun is one that only the commits from born to before died can reach.
type retiredRun struct {
	run
	born, died uint64
}

// newSpace returns the space around the runs in use, which it sorts.
func newSpace(used []run) (s space, err error) {
	slices.SortFunc(used, byOffset)
	s.end = rootsSize
	for _, r := range used {
		if r.offset < s.end || r.offset%blockSize != 0 {
			return s, damaged("two parts of the file overlap at offset %d", r.offset)
		}
		if r.offset > s.end {
			s.holes = append(s.holes, run{s.end, r.offset - s.end})
		}
		s.end = r.end()
	}
	return s, nil
}

// firstFit returns the place of the lowest hole with room for size bytes, or -1.
func (s *space) firstFit(size int64) int {
	return slices.IndexFunc(s.holes, func(hole run) bool { return hole.size >= size })
}

// takeSmallHole takes the hole that the next extent should fill, unless it is to be of the usual size. The
// smallest are used last: by waiting they may join others, and extents would only ever get smaller.
func (s *space) takeSmallHole() run {
	i := s.firstFit(usualExtent)
	if i < 0 {
		i = s.firstFit(smallestExtent)
	}
	if i < 0 || s.holes[i].size > largestExtent {
		return run{}
	}
	hole := s.holes[i]
	s.holes = slices.Delete(s.holes, i, i+1)
	return hole
}

func (s *space) allocate(size int) run {
	r := run{s.end, int64(size)}
	i := s.firstFit(r.size)
	if i < 0 {
		s.end = r.end()
		return r
	}
	r.offset = s.holes[i].offset
	if s.holes[i] = (run{r.end(), s.holes[i].size - r.size}); s.holes[i].size == 0 {
		s.holes = slices.Delete(s.holes, i, i+1)
	}
	return r
}

// free returns r together with the holes that it joins.
func (s *space) free(r run) run {
	if r.size == 0 {
		return r
	}
	i, _ := slices.BinarySearchFunc(s.holes, r, byOffset)
	if i < len(s.holes) && s.holes[i].offset == r.end() {
		r.size += s.holes[i].size
		s.holes = slices.Delete(s.holes, i, i+1)
	}
	if i > 0 && s.holes[i-1].end() == r.offset {
		i--
		r = run{s.holes[i].offset, s.holes[i].size + r.size}
		s.holes = slices.Delete(s.holes, i, i+1)
	}
	if r.end() == s.end {
		s.end = r.offset
	} else {
		s.holes = slices.Insert(s.holes, i, r)
	}
	return r
}

// withhold retires the holes in a range, so that they come back together with the extents that a commit moves out of it.
func (s *space) withhold(from, to int64, commit uint64) {
	s.holes = slices.DeleteFunc(s.holes, func(hole run) bool {
		inside := from <= hole.offset && hole.offset < to
		if inside {
			s.retired = append(s.retired, retiredRun{hole, commit - 1, commit})
		}
		return inside
	})
}

// reclaim frees the retired runs that none of the given commits reaches. Those
// are in order, and the last of them is the one on disk. It also leaves those that are held.
func (s *space) reclaim(commits []uint64, held func(run) bool) {
	s.retired = slices.DeleteFunc(s.retired, func(r retiredRun) bool {
		if held(r.run) {
			return false
		}
		if i, _ := slices.BinarySearch(commits, r.born); r.died > commits[len(commits)-1] || i < len(commits) && commits[i] < r.died {
			return false
		}
		s.free(r.run)
		return true
	})
}

// freeBelow returns the bytes in the holes before an offset.
func (s *space) freeBelow(offset int64) (size int64) {
	for _, hole := range s.holes {
		if hole.offset < offset {
			size += hole.size
		}
	}
	return size
}

// retiredBy returns the bytes in retired runs that a commit from first to last let go of.
func (s *space) retiredBy(first, last uint64) (size int64) {
	for _, r := range s.retired {
		if first <= r.died && r.died <= last {
			size += r.size
		}
	}
	return size
}
