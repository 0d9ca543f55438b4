package btree

import (
	"bytes"
	"errors"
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

type refusingReader struct{ io.ReaderAt }

func (refusingReader) Refusal(int) error { return io.ErrShortBuffer }

func TestAWindowThatWasRefusedServesALaterCommit(t *testing.T) {
	f := newFixture(t, 1)
	for range 3000 {
		f.add(bytes.Repeat([]byte{1}, 1000))
	}
	f.commit()
	ids, w := f.model.ids(), NewWindow(make([]byte, 32<<10))
	records := f.last.heaps[recordHeap].clone()
	_, err := f.last.Record(records.extents[1].First, &w)
	f.must(err)
	_, err = f.last.Through(refusingReader{f.device}).Record(ids[0], &w)
	if !errors.Is(err, io.ErrShortBuffer) {
		t.Fatalf("a read that is refused gives %v", err)
	}

	records.replace(0, 1, nil) // so the window's extent now stands where the refused record's did
	found, err := w.read([]heap{records}, ids[1])
	if found.data != nil || err != nil {
		t.Errorf("a record that is gone reads as %d bytes, %v", len(found.data), err)
	}
}
