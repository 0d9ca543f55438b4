package btree

import (
	"io"
	"slices"
)

// A file has three heaps. Their records live for very different times, and an
// extent is cheapest to free when all of its records die together.
const (
	branchHeap = iota // branches and their buffers, most of which the next commit replaces
	leafHeap
	recordHeap // the caller's records
	heapCount
)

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
	low, high := 0, len(h.firsts)
	for low < high {
		if middle := (low + high) / 2; h.firsts[middle].Compare(id) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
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

// find returns where a live record is. The table is nil if there is no such record.
func (h *heap) find(id ID) (place int, t table, c tableCursor, err error) {
	if place = h.holder(id); place < 0 {
		return 0, nil, c, nil
	}
	e := h.extents[place]
	if t, err = h.table(e); err != nil {
		return 0, nil, c, err
	}
	c, ok := t.seek(id, h.guess(place, id))
	if !ok || c.id != id || e.dead.has(c.index) {
		return 0, nil, c, nil
	}
	return place, t, c, nil
}

// scan visits the live records from an ID on, until visit returns false.
func (h *heap) scan(from ID, visit func(ID, []byte) bool) error {
	b := smallBuffers.get()
	w := Window{buffer: *b}
	defer func() { *b = w.buffer; smallBuffers.put(b) }()
	for place := max(h.holder(from), 0); place < len(h.extents); place++ {
		e := h.extents[place]
		t, err := h.table(e)
		if err != nil {
			return err
		}
		for c, ok := t.seek(from, h.guess(place, from)); ok; ok = c.next() {
			if e.dead.has(c.index) {
				continue
			}
			r, err := w.open(h.device, e, t, c.slot, max(2*(w.end-w.start), firstScanRead))
			if err != nil || !visit(r.id, r.data) {
				return err
			}
		}
	}
	return nil
}

// kill marks a record dead, if it is there, and returns the bytes that died. The
// commit that is being prepared gets its own copy of the extent.
func (h *heap) kill(id ID, commit uint64) (int, error) {
	place, t, s, err := h.find(id)
	if t == nil {
		return 0, err
	}
	e := h.extents[place]
	if e.marked != commit || e.dead == nil {
		own := *e
		own.marked, own.dead = commit, make(bitmap, bitmapSize(e.Count))
		copy(own.dead, e.dead)
		e, h.extents[place] = &own, &own
	}
	e.dead.set(s.index)
	e.LiveSize, e.LiveCount, e.deaths = e.LiveSize-uint32(s.size), e.LiveCount-1, e.deaths+float64(s.size)
	return s.size, nil
}
