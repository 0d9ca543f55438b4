package btree

import "io"

// A Window is memory for reading records, each of which is valid until the next is read.
//
// Keys that were written together have records side by side. While the records that are
// asked for follow one another, a Window reads ahead, twice as much each time.
type Window struct {
	buffer
	// The buffer has the data of this extent from start to end.
	extent     *extent
	start, end int

	// The last record that was asked for, and its extent's place in the heap.
	last  tableCursor
	table table
	place int
}

// A scan reads little at first, since many end soon.
const firstScanRead, largestRead = 16 << 10, 256 << 10

// NewWindow returns a Window that uses room's memory, and allocates only for a larger record.
func NewWindow(room []byte) Window { return Window{buffer: buffer{room}} }

// read returns a record, whose data is nil if there is none.
func (w *Window) read(h *heap, id ID) (r record, err error) {
	ahead := 0
	if w.moveOn(h, id) {
		ahead = min(2*(w.end-w.start), cap(w.bytes))
	} else if w.place, w.table, w.last, err = h.find(id); w.table == nil {
		return record{}, err
	}
	return w.open(h.device, h.extents[w.place], w.table, w.last.slot, ahead)
}

// moveOn moves to the record after the last, and reports whether that is the live record id.
func (w *Window) moveOn(h *heap, id ID) bool {
	return w.table != nil && w.place < len(h.extents) && h.extents[w.place] == w.extent &&
		w.last.next() && w.last.id == id && !w.extent.dead.has(w.last.index)
}

// A ChoosyReader is a device that refuses some reads for their size. It is asked before memory is taken for a record.
type ChoosyReader interface {
	Refusal(size int) error
}

// open returns the record in a slot. If that must be read, so is what follows it, up to ahead bytes in all.
func (w *Window) open(device io.ReaderAt, e *extent, t table, s slot, ahead int) (record, error) {
	if e != w.extent || s.offset < w.start || s.offset+s.size > w.end {
		if choosy, ok := device.(ChoosyReader); ok {
			if err := choosy.Refusal(s.size); err != nil {
				return record{}, err
			}
		}
		w.extent, w.start, w.end = nil, s.offset, min(s.offset+max(min(ahead, largestRead), s.size), t.dataSize())
		if err := readAt(device, w.sized(w.end-w.start), e.Offset+int64(len(t)+w.start)); err != nil {
			return record{}, err
		}
		w.extent = e
	}
	return e.open(t, s.id, w.bytes[s.offset-w.start:][:s.size])
}
