package btree

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// judge reads a damaged copy of the file. No read may give a wrong answer. If any
// fails, so must the scrub and the making of an image. It reports whether one did.
func (f *fixture) judge(what string, data []byte) (found bool) {
	f.t.Helper()
	_, s, err := Open(&memoryDevice{data: data}, NewCache(1<<20))
	if err != nil {
		f.requireDamage(what, err)
		return true
	}
	if err = f.model.compare(s, f.random); err != nil {
		f.requireDamage(what, err)
		_, err = s.Scrub(new(Scrub), 1<<40)
		f.requireDamage(what+", in the scrub", err)
	}
	image, imageErr := imageOf(s, 0)
	if err != nil || imageErr != nil {
		f.requireDamage(what+", in the image", imageErr)
		return true
	}
	if want, _ := imageOf(f.last, 0); !bytes.Equal(image, want) {
		f.t.Fatalf("%s: it was sent", what)
	}
	return false
}

func (f *fixture) requireDamage(what string, err error) {
	f.t.Helper()
	if !errors.Is(err, vfs.ErrDamaged) || errors.Is(err, errWrong) {
		f.t.Fatalf("%s: %v", what, err)
	}
}

// smallFile has dead records, a branch and a buffer.
func smallFile(t *testing.T) *fixture {
	f := newFixture(t, 1)
	for n := range 30 {
		f.trees[0][key(0, n)] = cell{randomBytes(f.random, 200), 1}
		f.add(randomBytes(f.random, n))
	}
	f.commit()
	f.trees[0][key(0, 3)], f.trees[0][key(0, 29)], f.records[f.model.ids()[5]] = cell{}, cell{[]byte("new"), 2}, nil
	f.commit()
	if f.last.trees[0].top.depth == 0 {
		t.Fatal("the file has no buffer")
	}
	return f
}

// Promises: disk-4.
func TestEveryFlippedBitIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	smallFile(t).flipEveryBit()
}

// Promises: disk-4.
func TestEveryFlippedBitOfAFileUnderAHeavyLoadIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	f := smallFile(t)
	f.sorts = true
	f.add([]byte("it's brief"))
	for n := 0; f.last.trees[0].height == groupHeight || f.last.root.Base.Size == 0; n++ {
		if n == 100 {
			t.Fatal("the file never has both a stack of buffers and a short manifest")
		}
		f.trees[0][key(0, n%30)] = cell{[]byte("newer"), 3}
		f.commit()
	}
	if len(f.last.heaps[briefHeap].extents) == 0 {
		t.Fatal("the file has no brief record")
	}
	f.flipEveryBit()
}

func (f *fixture) flipEveryBit() {
	found := 0
	for offset := range f.device.data {
		if rest := f.device.data[offset:min(offset+64, len(f.device.data))]; offset%61 != 0 && len(bytes.Trim(rest, "\x00")) == 0 {
			continue // of padding, a sample is enough
		}
		f.device.data[offset] ^= 1 << (offset % 8)
		data := bytes.Clone(f.device.data)
		f.device.data[offset] ^= 1 << (offset % 8)
		if f.judge(fmt.Sprint("a bit flipped at offset ", offset), data) {
			found++
		}
	}
	if found < 6000 {
		f.t.Fatalf("only %d flips were found, in a file with 6,000 bytes of values", found)
	}
}

// Each write of a commit is lost, whole or a sector of it, or lands somewhere else.
// The file has been cleaned, so what stays in its place is an older extent.
//
// Promises: disk-4.
func TestLostAndMisplacedWritesAreFound(t *testing.T) {
	eachSeed(t, func(f *fixture) {
		for range 8 {
			f.churn(40, 200)
			f.commit()
		}
		f.file.Purge()
		f.clean(4)
		var writes, undone []diskChange
		f.device.before = func(step vfs.Step, c diskChange) error {
			if c.data != nil {
				old := make([]byte, len(c.data))
				_, _ = f.device.ReadAt(old, c.offset) // zeros past the end
				writes, undone = append(writes, diskChange{c.offset, bytes.Clone(c.data)}), append(undone, diskChange{c.offset, old})
			}
			return nil
		}
		f.churn(40, 200)
		f.commit()
		for i, lost := range undone {
			what := fmt.Sprintf("the write of %d bytes at offset %d", len(lost.data), lost.offset)
			without := lost.applyTo(bytes.Clone(f.device.data))
			if found := f.judge(what+" was lost", without); found != (lost.offset >= rootsSize) {
				f.t.Fatalf("%s was lost, and found is %v", what, found)
			}
			for offset := int64(rootsSize); offset < int64(len(without)); offset += blockSize {
				f.judge(fmt.Sprint(what, " went to ", offset), diskChange{offset, writes[i].data}.applyTo(bytes.Clone(without)))
			}
			for sector := range slices.Chunk(lost.data, sectorSize) {
				f.judge(what+" lost a sector", diskChange{lost.offset, sector}.applyTo(bytes.Clone(f.device.data)))
				lost.offset += sectorSize
			}
		}
	})
}

// The same record in the same place, from an earlier life of the file, is damage too.
func TestOlderRecordWithTheSameIDIsDamage(t *testing.T) {
	older, newer := newFixture(t, 1), newFixture(t, 1)
	id := older.add([]byte("old"))
	newer.records[id] = []byte("new")
	older.commit()
	newer.commit()
	at := bytes.Index(older.device.data, []byte("old"))
	if !newer.judge("an older record", diskChange{int64(at), older.device.data[at:][:3+checksumSize]}.applyTo(bytes.Clone(newer.device.data))) {
		t.Fatal("the two files differ in layout")
	}
}

func TestDamagedImageIsRefusedOnArrival(t *testing.T) {
	t.Parallel()
	f := smallFile(t)
	image, err := imageOf(f.last, 0)
	f.must(err)
	for offset := 0; offset < len(image); offset += 3 {
		device := deviceWith(image)
		device.data[offset] ^= 1 << (offset % 8)
		arrival := NewArrival(device)
		var s *Snapshot
		err := arrival.Check(int64(len(image)))
		if err == nil {
			_, s, err = Open(device, NewCache(1<<20))
		}
		if err == nil {
			err = arrival.Finish(t.Context(), s)
		}
		if err != nil {
			f.requireDamage(fmt.Sprint("offset ", offset), err)
		} else if err := f.model.compare(s, f.random); err != nil {
			t.Fatalf("an image with a flip at offset %d was accepted: %v", offset, err)
		}
	}
}

func TestShortFileIsDamage(t *testing.T) {
	f := smallFile(t)
	image, err := imageOf(f.last, 0)
	f.must(err)
	for size := 0; size < len(image)-blockSize; size += 509 {
		_, _, err := Open(deviceWith(image[:size]), NewCache(0))
		f.requireDamage(fmt.Sprint(size, " bytes"), err)
	}
}

// Promises: disk-11.
func TestFailedReadIsNotDamage(t *testing.T) {
	f := smallFile(t)
	errDisk := errors.New("input/output error")
	f.last.source().device = failingReader{errDisk}
	if _, err := f.last.Record(f.model.ids()[0], nil); !errors.Is(err, errDisk) || errors.Is(err, vfs.ErrDamaged) {
		t.Fatal(err)
	}
}

type failingReader struct{ error }

func (r failingReader) ReadAt([]byte, int64) (int, error) { return 0, r.error }
