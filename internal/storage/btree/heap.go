package btree

import (
	"io"
	"iter"
	"math/bits"
	"slices"
)

// A file has four heaps. Their records live for very different times, and an
// extent is cheapest to free when all of its records die together.
const (
	branchHeap = iota // branches and their buffers, most of which the next commit replaces
	leafHeap
	recordHeap // the caller's records
	briefHeap  // those of them that are expected to die soon; see brief.go
	heapCount
)

// A pool is heaps that share their IDs, and their allowance of garbage. It has the number of its first heap.
const poolCount = recordHeap + 1

func (c *contents) pool(number int) []heap {
	if number == recordHeap {
		return c.heaps[recordHeap:]
	}
	return c.heaps[number : number+1]
}

func extentsOf(pool []heap) iter.Seq[*extent] {
	return func(yield func(*extent) bool) {
		for _, h := range pool {
			for _, e := range h.extents {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// A source is where the heaps of one file read from.
type source struct {
	device io.ReaderAt
	cache  *Cache
	number uint64 // names the file in the cache
}

func (s *source) tableKey(e *extent) cacheKey    { return cacheKey{s.number, e.number<<1 | 1} }
func (s *source) pageKey(serial uint64) cacheKey { return cacheKey{s.number, serial << 1} }

func (s *source) table(e *extent) (table, error) {
	if cached := s.cache.get(s.tableKey(e)); cached != nil {
		return cached.bytes(), nil
	}
	b := smallBuffers.get()
	defer smallBuffers.put(b)
	t := b.sized(int(e.TableSize))
	if err := readAt(s.device, t, e.Offset); err != nil {
		return nil, err
	}
	if err := e.checkTable(t); err != nil {
		return nil, err
	}
	return s.cache.put(s.tableKey(e), tableBlock, t).bytes(), nil
}

// A heap is a list of extents, in the order of their records' IDs.
type heap struct {
	*source
	extents []*extent
	firsts  []ID // of the extents, side by side so that a search touches little memory
}

func (h *heap) clone() heap { return heap{h.source, slices.Clone(h.extents), slices.Clone(h.firsts)} }

// replace puts extents in place of those from i to before j.
func (h *heap) replace(i, j int, extents []*extent) {
	firsts := make([]ID, len(extents))
	for k, e := range extents {
		firsts[k] = e.First
	}
	h.extents, h.firsts = slices.Replace(h.extents, i, j, extents...), slices.Replace(h.firsts, i, j, firsts...)
}

// holder returns the place of the last extent that starts at or before id, or -1.
func (h *heap) holder(id ID) int {
	// Which half comes next cannot be predicted, so it is chosen by arithmetic and not by a branch.
	low := 0
	for left := len(h.firsts); left > 0; {
		half := (left + 1) / 2
		first := &h.firsts[low+half-1]
		_, after := bits.Sub64(uint64(id.Minor), uint64(first.Minor), 0)
		_, after = bits.Sub64(id.Major, first.Major, after)
		low += half & (int(after) - 1)
		left -= half
	}
	return low - 1
}

// guess returns about how many of an extent's records come before an ID, if they are evenly spread.
func (h *heap) guess(place int, id ID) int {
	first, count := h.firsts[place], int64(h.extents[place].Count)
	before := int64(id.Major - min(first.Major, id.Major))
	if place+1 < len(h.firsts) {
		next := h.firsts[place+1]
		before = before * (count + int64(first.Minor) - int64(next.Minor)) / max(int64(next.Major-first.Major), 1)
	}
	return int(max(min(before+int64(id.Minor)-int64(first.Minor), count), 0))
}

// density returns about how likely a revision is to have a live record in the extent at a place, which holds an ID.
func (h *heap) density(place int, id ID) float32 {
	if place < 0 {
		return 0
	}
	if place+1 < len(h.firsts) {
		id = h.firsts[place+1]
	}
	return float32(h.extents[place].LiveCount) / float32(id.Major-h.firsts[place].Major+1)
}

// A spot is where a record is in a pool.
type spot struct {
	heap, place int   // in the pool, and in that heap
	table       table // nil if there is no record
	tableCursor
}

// poolPlaces has the place of the extent that would hold an ID, or -1, for each heap of a pool.
type poolPlaces [heapCount - recordHeap]int

func placesOf(pool []heap, id ID) poolPlaces {
	places := poolPlaces{-1, -1}
	for i := range pool {
		places[i] = pool[i].holder(id)
	}
	return places
}

// likelier returns the heap to look in first.
func (p poolPlaces) likelier(pool []heap, id ID) int {
	if p[1] >= 0 && pool[1].density(p[1], id) > pool[0].density(p[0], id) {
		return 1
	}
	return 0
}

// find looks for a live record in a pool's heaps.
func (s *spot) find(pool []heap, id ID) error {
	places := placesOf(pool, id)
	first := places.likelier(pool, id)
	s.table = nil
	for i := range pool {
		s.heap = first ^ i
		s.place = places[s.heap]
		if s.place < 0 {
			continue
		}
		h := &pool[s.heap]
		e := h.extents[s.place]
		t, err := h.table(e)
		if err != nil {
			return err
		}
		var ok bool
		s.tableCursor, ok = t.seek(id, h.guess(s.place, id))
		if ok && s.id == id && !e.dead.has(s.index) {
			s.table = t
			break
		}
	}
	return nil
}

// kill marks a record dead, if it is there, and returns the bytes that died. The
// commit that is being prepared gets its own copy of the extent.
func kill(pool []heap, id ID, commit uint64) (int, error) {
	var s spot
	if err := s.find(pool, id); s.table == nil {
		return 0, err
	}
	h := &pool[s.heap]
	e := h.extents[s.place]
	if e.marked != commit || e.dead == nil {
		own := *e
		own.marked, own.dead = commit, make(bitmap, bitmapSize(e.Count))
		copy(own.dead, e.dead)
		e, h.extents[s.place] = &own, &own
	}
	e.dead.set(s.index)
	e.listed = 0
	e.LiveSize, e.LiveCount, e.deaths = e.LiveSize-uint32(s.size), e.LiveCount-1, e.deaths+float64(s.size)
	return s.size, nil
}
