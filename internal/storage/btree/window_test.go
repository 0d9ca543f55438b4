package btree

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

type countingReader struct {
	io.ReaderAt
	reads, bytes int
}

func (c *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	c.reads, c.bytes = c.reads+1, c.bytes+len(p)
	return c.ReaderAt.ReadAt(p, offset)
}

func TestAWindowReadsAheadOnlyAmongNeighbours(t *testing.T) {
	const records, size = 3000, 1000
	f := newFixture(t, 1)
	for range records {
		f.add(bytes.Repeat([]byte{1}, size))
	}
	f.commit()
	read := func(ids []ID) *countingReader {
		device, w := &countingReader{ReaderAt: f.device}, NewWindow(make([]byte, 32<<10))
		s := f.last.Through(device)
		for _, id := range ids {
			_, err := s.Record(id, &w)
			f.must(err)
		}
		return device
	}
	ids := f.model.ids()
	if d := read(ids); d.reads > records/20 {
		t.Errorf("%d reads for %d neighbours", d.reads, records)
	}
	slices.Reverse(ids)
	if d := read(ids); d.bytes > records*size*11/10 {
		t.Errorf("read %d bytes for %d records of %d, backwards", d.bytes, records, size)
	}
}

func TestAWindowDoesNotReadAheadIntoADeadRecord(t *testing.T) {
	f := newFixture(t, 1)
	first, second := f.add([]byte("first")), f.add([]byte("second"))
	f.commit()
	f.records[second] = nil
	f.commit()
	w := NewWindow(make([]byte, 1<<10))
	_, err := f.last.Record(first, &w)
	f.must(err)
	if data, err := f.last.Record(second, &w); data != nil || err != nil {
		t.Errorf("a deleted record reads as %q, %v", data, err)
	}
}
