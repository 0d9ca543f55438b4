package btree

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

// overwriteAll replaces every record by a new one of 16 KB, a part at a time, and calls step after each part.
func (f *fixture) overwriteAll(parts int, step func()) {
	ids := f.model.ids()
	for part := range parts {
		for _, id := range ids[part*len(ids)/parts : (part+1)*len(ids)/parts] {
			f.records[id] = nil
			f.add(randomBytes(f.random, 16<<10))
		}
		f.churn(20, 1000)
		f.commit()
		f.clean(4)
		step()
	}
}

func filledFixture(t *testing.T, seed uint64) *fixture {
	f := newFixture(t, seed)
	for range 2000 {
		f.add(randomBytes(f.random, 16<<10))
	}
	f.churn(200, 1000)
	return f
}

// The reader keeps just ahead of the writer, and now and then goes back as far as it may.
func TestImageStaysTheSameWhileItsReleasedPartIsReused(t *testing.T) {
	f := filledFixture(t, 1)
	pinned := f.pin()
	defer pinned.Release()
	want, err := imageOf(pinned, 0)
	f.must(err)
	const parts = 16
	image, offset, part := pinned.Image(0), int64(0), int64(0)
	readOn := func() {
		for part++; offset < min(part*int64(len(want))/parts, int64(len(want))); {
			piece, err := image.Next()
			if f.must(err); !bytes.HasPrefix(want[offset:], piece) {
				t.Fatalf("the image has changed at offset %d", offset)
			}
			offset += int64(len(piece))
		}
		if part < parts {
			offset -= f.random.Int64N(usualExtent)
			image.ReleaseBefore(offset)
			image.MoveTo(offset)
		}
	}
	readOn()
	f.overwriteAll(parts, readOn)
	if _, err := image.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("after the whole image: %v", err)
	}
	if grown := f.last.Usage().File - pinned.Usage().File; grown > int64(len(want))/2 {
		t.Errorf("a file of %d bytes grew by %d", len(want), grown)
	}
	f.check()
}

func TestNarrowingOnePinLeavesAnotherWhole(t *testing.T) {
	f := filledFixture(t, 2)
	pinned := f.pin()
	want, fork := f.model.clone(), pinned.Fork()
	defer pinned.Release()
	defer fork.Release()
	fork.Image(0).ReleaseBefore(fork.ImageSize())
	f.overwriteAll(4, func() {})
	f.must(want.compare(pinned, f.random))
}
