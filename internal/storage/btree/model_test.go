package btree

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds the random tests try")

// eachSeed runs a test with each seed in the oldest format, and again with an upgrade at the start or on the way.
func eachSeed(t *testing.T, test func(*fixture)) {
	for seed := range *seeds {
		for _, oldCommits := range []uint64{math.MaxUint64, seed % 3 * 4} {
			t.Run(fmt.Sprintf("%d/upgraded=%t", seed, oldCommits != math.MaxUint64), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, seed)
				f.oldCommits, f.sorts = oldCommits, true
				test(f)
			})
		}
	}
}

// Readers check old snapshots over and over while the file is written, cleaned,
// purged, reopened and replaced by its image.
func TestFileAgreesWithItsModel(t *testing.T) {
	eachSeed(t, func(f *fixture) {
		var readers sync.WaitGroup
		var releases []chan struct{}
		stopReaders := func(keep int) {
			for ; len(releases) > keep; releases = releases[1:] {
				close(releases[0])
			}
		}
		defer readers.Wait()
		defer stopReaders(0)
		keys := 50 << f.random.IntN(7)
		for range 80 {
			f.churn(4<<f.random.IntN(8), keys)
			switch f.random.IntN(24) {
			case 0:
				f.add(randomBytes(f.random, largestExtent+f.random.IntN(usualExtent)))
			case 1:
				f.trees[3][strings.Repeat("k", 32_000)+fmt.Sprint(f.random.IntN(20))] = cell{randomBytes(f.random, f.random.IntN(100_000)), 1}
			case 2:
				f.file.Purge()
			case 3, 4:
				pinned, release := f.pin(), make(chan struct{})
				want, random := f.model.clone(), rand.New(rand.NewPCG(f.random.Uint64(), 0))
				releases = append(releases, release)
				readers.Go(func() {
					defer pinned.Release()
					during := want.compare(pinned, random)
					<-release
					if after := want.compare(pinned, random); during != nil || after != nil {
						f.t.Errorf("a pinned snapshot: %v, and later %v", during, after)
					}
				})
			case 5:
				stopReaders(f.random.IntN(2))
			case 6:
				f.reopen(deviceWith(f.device.data))
			case 7:
				f.reopen(f.receiveImage())
			case 8, 9:
				f.commit()
				f.check()
			case 10, 11:
				for range 1 + f.random.IntN(4) {
					f.draft()
					f.churn(4<<f.random.IntN(8), keys)
				}
			}
			f.commit()
			f.clean(f.random.IntN(4))
		}
		f.file.Purge()
		f.cleanFully()
		f.check()
	})
}

// receiveImage copies the last commit as a snapshot travels, with a break at a random offset.
func (f *fixture) receiveImage() *memoryDevice {
	image, err := imageOf(f.last, 0)
	f.must(err)
	resume := f.random.IntN(len(image) + 1)
	rest, err := imageOf(f.last, int64(resume))
	f.must(err)
	if int64(len(image)) != f.last.ImageSize() || !bytes.Equal(rest, image[resume:]) {
		f.t.Fatalf("an image of %d bytes was announced as %d, or differs from offset %d", len(image), f.last.ImageSize(), resume)
	}
	device := new(memoryDevice)
	arrival := NewArrival(device)
	for size := 0; size < len(image); {
		size = min(size+f.random.IntN(300_000), len(image))
		device.data = image[:size]
		f.must(arrival.Check(int64(size)))
	}
	_, received, err := Open(device, f.cache)
	f.must(err)
	arrival.device = nil // nothing may be left to read
	f.must(arrival.Finish(f.t.Context(), received))
	if garbage := received.Usage().Garbage; garbage != 0 {
		f.t.Fatalf("the image has %d bytes of garbage", garbage)
	}
	return device
}

func TestTreeGrowsTallAndShrinksToNothing(t *testing.T) {
	f := newFixture(t, 1)
	const keys = 5000
	for n := range keys {
		f.trees[1][key(1, n)] = cell{[]byte{}, 1}
	}
	f.commit()
	f.check()
	if height := f.last.trees[1].height; height < 3 {
		t.Fatalf("the tree's height is only %d", height)
	}
	for i, n := range f.random.Perm(keys) {
		if f.trees[1][key(1, n)] = (cell{}); i%250 == 0 {
			f.commit()
			f.check()
		}
	}
	f.commit()
	f.file.Purge()
	f.cleanFully()
	f.check()
	if f.last.trees[1] != (tree{}) || len(f.device.data) > 8*blockSize {
		t.Fatalf("an empty tree is %+v, in a file of %d bytes", f.last.trees[1], len(f.device.data))
	}
}
