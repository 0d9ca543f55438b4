package btree

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

// eachOutline visits the outlines that a donor would send to the holder of basis.
func (f *fixture) eachOutline(basis *Snapshot, visit func(outline, extent []byte)) (count int) {
	for image := f.last.Image(0); ; {
		piece, err := image.Next()
		if errors.Is(err, io.EOF) {
			return count
		}
		f.must(err)
		if outline := image.Outline(nil, piece, basis.LastRecord()); outline != nil {
			visit(outline, piece)
			count++
		}
	}
}

// copyOf opens the fixture's present state as another file, with a layout of its own.
func (f *fixture) copyOf() (*memoryDevice, *Snapshot) {
	f.commit()
	image, err := imageOf(f.last, 0)
	f.must(err)
	device := deviceWith(image)
	_, s, err := Open(device, NewCache(0))
	f.must(err)
	return device, s
}

func TestOlderFileFillsInEveryOutlineExactly(t *testing.T) {
	eachSeed(t, func(f *fixture) {
		live := func(rounds int) {
			for range rounds {
				f.churn(400, 1000)
				f.add(randomBytes(f.random, f.random.IntN(2*usualExtent)))
				f.commit()
				f.clean(f.random.IntN(3))
			}
		}
		live(10)
		_, basis := f.copyOf()
		live(f.random.IntN(6))
		var room []byte
		if f.eachOutline(basis, func(outline, extent []byte) {
			var err error
			if room, err = basis.Fill(room, outline); err != nil || !bytes.Equal(room, extent) {
				f.t.Fatalf("%d bytes were made for an extent of %d: %v", len(room), len(extent), err)
			}
		}) == 0 {
			f.t.Fatal("there were no outlines")
		}
	})
}

func TestNoFlippedBitInAnOutlineOrItsBasisMakesAnotherExtent(t *testing.T) {
	f := newFixture(t, 1)
	for range 40 {
		f.add(randomBytes(f.random, f.random.IntN(30)))
	}
	device, basis := f.copyOf()
	f.eachOutline(basis, func(outline, extent []byte) {
		flip := func(data []byte) (refused int) {
			for bit := range 8 * len(data) {
				data[bit/8] ^= 1 << (bit % 8)
				basis.source().cache.dropFile(basis.source().number)
				if made, err := basis.Fill(nil, outline); err != nil {
					refused++
				} else if !bytes.Equal(made, extent) {
					t.Fatalf("bit %d of %d bytes made a wrong extent", bit, len(data))
				}
				data[bit/8] ^= 1 << (bit % 8)
			}
			return refused
		}
		stored := device.data[rootsSize:][:basis.heaps[recordHeap].extents[0].live()]
		for _, data := range [][]byte{outline, stored} {
			if refused := flip(data); refused != 8*len(data) {
				t.Errorf("%d of %d flips were refused", refused, 8*len(data))
			}
		}
	})
}

// Each of these files is intact by its own checksums.
func TestBasisWithOtherRecordsIsRefused(t *testing.T) {
	build := func(second []byte) *fixture {
		f := newFixture(t, 1)
		for _, data := range [][]byte{[]byte("first"), second, []byte("third")} {
			f.add(data)
		}
		f.commit()
		return f
	}
	for name, second := range map[string][]byte{"changed": []byte("sekond"), "longer": []byte("seconds"), "missing": nil} {
		basis := build(second).last
		if build([]byte("second")).eachOutline(basis, func(outline, _ []byte) {
			if _, err := basis.Fill(nil, outline); !errors.Is(err, ErrDiffers) {
				t.Errorf("a record that is %s: %v", name, err)
			}
		}) != 1 {
			t.Errorf("%s: want one outline", name)
		}
	}
}

func FuzzOutline(fuzz *testing.F) {
	f := newFixture(fuzz, 1)
	f.churn(100, 100)
	f.add([]byte("a record"))
	_, basis := f.copyOf()
	f.eachOutline(basis, func(outline, _ []byte) { fuzz.Add(slices.Clone(outline)) })
	fuzz.Fuzz(func(t *testing.T, outline []byte) {
		if made, err := basis.Fill(nil, outline); err != nil && !errors.Is(err, ErrDiffers) || len(made) > maxOutlined {
			t.Fatalf("%d bytes, %v", len(made), err)
		}
	})
}

func TestNoOutlineNeedsWhatAnEarlierOneHasOutlived(t *testing.T) {
	f := newFixture(t, 1)
	for range 12 {
		f.churn(400, 1000)
		f.add(randomBytes(f.random, usualExtent))
		f.commit()
	}
	device, basis := f.copyOf()
	var outlived Outlived
	var taken int64
	f.eachOutline(basis, func(outline, _ []byte) {
		filled, err := basis.Fill(nil, outline)
		f.must(err)
		outlived.Pass(filled)
		taken += outlived.Take(basis, 2*usualExtent, func(offset, size int64) { clear(device.data[offset:][:size]) })
	})
	if usage := basis.Usage(); taken < usage.Live*3/4 || taken > usage.File {
		t.Errorf("%d bytes were outlived, of %+v", taken, usage)
	}
}
