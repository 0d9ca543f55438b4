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

	last spot // the record that was asked for last
}

// A scan reads little at first, since many end soon.
const firstScanRead, largestRead = 16 << 10, 256 << 10

// NewWindow returns a Window that uses room's memory, and allocates only for a larger record.
func NewWindow(room []byte) Window { return Window{buffer: buffer{room}} }

// read returns a record of a pool. Its data is nil if there is none.
func (w *Window) read(pool []heap, id ID) (record, error) {
	ahead, at := 0, &w.last
	if w.moveOn(pool, id) {
		ahead = min(2*(w.end-w.start), cap(w.bytes))
	} else if err := at.find(pool, id); at.table == nil {
		return record{}, err
	}
	h := &pool[at.heap]
	return w.open(h.device, h.extents[at.place], at.table, at.slot, ahead)
}

// moveOn moves to the record after the last, and reports whether that is the live record id.
func (w *Window) moveOn(pool []heap, id ID) bool {
	at := &w.last
	if at.table == nil || at.heap >= len(pool) {
		return false
	}
	extents := pool[at.heap].extents
	return at.place < len(extents) && extents[at.place] == w.extent &&
		at.next() && at.id == id && !w.extent.dead.has(at.index)
}

// A ChoosyReader is a device that refuses some reads for their size. It is asked before memory is taken for a record.
type ChoosyReader interface {
	Refusal(size int) error
}

// open returns the record in a slot. If that must be read, so is what follows it, up to ahead bytes in all.
func (w *Window) open(device io.ReaderAt, e *extent, t table, s slot, ahead int) (record, error) {
	if e != w.extent || s.offset < w.start || s.offset+s.size > w.end {
		w.extent = nil // until the read succeeds, since moveOn pairs it with the last record asked for
		if choosy, ok := device.(ChoosyReader); ok {
			if err := choosy.Refusal(s.size); err != nil {
				return record{}, err
			}
		}
		w.start, w.end = s.offset, min(s.offset+max(min(ahead, largestRead), s.size), t.dataSize())
		if err := readAt(device, w.sized(w.end-w.start), e.Offset+int64(len(t)+w.start)); err != nil {
			return record{}, err
		}
		w.extent = e
	}
	return e.open(t, s.id, w.bytes[s.offset-w.start:][:s.size])
}
