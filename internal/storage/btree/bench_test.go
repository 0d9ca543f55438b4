package btree

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

var (
	benchKeys  = flag.Int("keys", 2_000_000, "keys in the file that the benchmarks build")
	benchCache = flag.Int64("cache", 384<<20, "bytes of cache in the benchmarks")
)

func fleetKey(b []byte, n int) []byte {
	return fmt.Appendf(b[:0], "/registry/pods/namespace-%06d/app-%09d", n/500, n)
}

// agedFile has a record and an entry for each key, and buffers as scattered writes leave them.
func agedFile(b *testing.B) *Snapshot {
	raw, err := vfs.Create(stepExtent, filepath.Join(b.TempDir(), "file"))
	f := &fixture{t: b}
	f.must(err)
	b.Cleanup(func() { f.must(raw.Close()) })
	f.file, f.last, err = Create(raw, NewCache(*benchCache))
	f.must(err)
	f.file.Upgrade()
	write := func(numbers []int) {
		var batch Batch
		for _, n := range numbers {
			f.lastID.Major++
			batch.Records = append(batch.Records, Record{ID: f.lastID, Data: make([]byte, 256+n%64)})
			batch.Trees[0] = append(batch.Trees[0], Change{Key: fleetKey(nil, n), Value: make([]byte, 24), Weight: 1})
		}
		f.last.Release()
		f.last, err = f.file.Commit(&batch)
		f.must(err)
	}
	numbers := make([]int, *benchKeys)
	for i := range numbers {
		numbers[i] = i
	}
	for part := range slices.Chunk(numbers, 100_000) {
		write(part)
	}
	rand.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	for part := range slices.Chunk(numbers[:len(numbers)/16], 20_000) {
		slices.Sort(part)
		write(part)
	}
	return f.last
}

func BenchmarkLookup(b *testing.B) {
	s, key, w := agedFile(b), fleetKey(nil, 0), NewWindow(make([]byte, 4096))
	get := func(b *testing.B) {
		key = fleetKey(key, rand.IntN(*benchKeys))
		if value, _, err := s.Get(0, key); value == nil {
			b.Fatal(string(key), err)
		}
	}
	for range *benchKeys {
		get(b)
	}
	b.Run("key", func(b *testing.B) {
		for b.Loop() {
			get(b)
		}
	})
	b.Run("keys-together", func(b *testing.B) {
		lookups := make([]Lookup, 64)
		for i := 0; b.Loop(); i = (i + 1) % len(lookups) {
			if lookups[i].Key = fleetKey(lookups[i].Key, rand.IntN(*benchKeys)); i+1 == len(lookups) {
				s.GetAll(0, lookups)
			}
		}
	})
	b.Run("records-expected", func(b *testing.B) {
		ids := make([]ID, MostExpected)
		for i := 0; b.Loop(); i = (i + 1) % len(ids) {
			if i == 0 {
				for j := range ids {
					ids[j].Major = 1 + rand.Uint64N(s.lastRecord.Major)
				}
				s.Expect(ids)
			}
			if record, err := s.Record(ids[i], &w); record == nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("record", func(b *testing.B) {
		for b.Loop() {
			if record, err := s.Record(ID{Major: 1 + rand.Uint64N(s.lastRecord.Major)}, &w); record == nil {
				b.Fatal(err)
			}
		}
	})
}
