package btree

import (
	"math"
	"slices"
)

// Outlived goes through the extents of a file that the rest of an image's outlines do not
// need: the leaves, and then the records that have been filled in. It goes on from one snapshot to the next.
// Brief records come last in an image, and the file's own stay.
// Only those that the two files have put in different heaps may be needed again.
type Outlived struct {
	next   [heapCount]ID // the extents that start before this have been taken
	needed ID            // the first record that a later outline may have
	taken  space         // as holes
}

// largestFolio is the most that the kernel caches as one piece. It keeps any that a range only touches.
const largestFolio = 2 << 20

// Pass takes each extent that Fill has made, in order.
func (o *Outlived) Pass(filled []byte) { o.needed = table(filled).first() }

// Take passes the ranges of about limit more bytes to visit, or of all that there are, and returns how many.
// A range reaches into its neighbours that were taken before.
func (o *Outlived) Take(s *Snapshot, limit int64, visit func(offset, size int64)) (bytes int64) {
	o.taken.end = math.MaxInt64
	ends := [heapCount]int{leafHeap: len(s.heaps[leafHeap].extents), recordHeap: s.heaps[recordHeap].holder(o.needed)}
	for i, h := range s.heaps {
		place, _ := slices.BinarySearchFunc(h.firsts, o.next[i], ID.Compare)
		for ; place < ends[i] && bytes < limit; place++ {
			e := h.extents[place]
			r := o.widened(e.run())
			visit(r.offset, r.size)
			o.next[i], bytes = ID{e.First.Major, e.First.Minor + 1}, bytes+e.run().size
		}
	}
	return bytes
}

func (o *Outlived) widened(r run) run {
	hole := o.taken.free(r)
	from := max(hole.offset, r.offset-largestFolio)
	return run{from, min(hole.end(), r.end()+largestFolio) - from}
}
