package format2_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/storage/format2"
	"github.com/swapline/swapline/internal/storage/format2/format2test"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const pageSize = 16 << 10

// bucketSizes give a bucket that lies inside its parent, one with a branch, one with a single leaf, and empty ones.
var bucketSizes = [8]int{3, 400, 50}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// contents are a file's entries, by bucket and key.
type contents map[string]string

// A sample is a file to damage, and what it holds.
type sample struct {
	t     *testing.T
	path  string
	bytes []byte
	holds contents
}

// newSample writes a file. Those of two revisions differ only in their header and values.
func newSample(t *testing.T, revision int64) sample {
	s := sample{t: t, path: filepath.Join(t.TempDir(), "state.db"), holds: contents{"revision": fmt.Sprint(revision)}}
	check(t, format2test.Write(s.path, format2.Header{Revision: revision}, func(bucket int, visit func(key, value []byte) bool) error {
		for i := range bucketSizes[bucket] {
			key, value := fmt.Appendf(nil, "key-%04d", i), bytes.Repeat(fmt.Appendf(nil, "%d of %d;", i, revision), 10)
			if i == 100 { // which needs overflow pages
				value = bytes.Repeat(value, 200)
			}
			s.holds[fmt.Sprint(bucket, string(key))] = string(value)
			visit(key, value)
		}
		return nil
	}))
	var err error
	s.bytes, err = os.ReadFile(s.path)
	check(t, err)
	return s
}

// read returns what a file holds, if it passes its check. It also reads one that does not, which must not panic.
func (s sample) read() (contents, error) {
	f, err := format2.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	got := contents{"revision": fmt.Sprint(f.Header.Revision)}
	var readErr error
	for bucket := range bucketSizes {
		_, getErr := f.Get(bucket, []byte("key-0002"))
		readErr = errors.Join(readErr, getErr, f.Scan(bucket, nil, nil, func(key, value []byte) bool {
			got[fmt.Sprint(bucket, string(key))] = string(value)
			return true
		}))
	}
	if err := f.Verify(s.t.Context()); err != nil {
		return nil, err
	}
	check(s.t, readErr)
	return got, nil
}

// overwrite tries the file with other bytes at an offset. That must be damage,
// which it reports, or change nothing that is read.
func (s sample) overwrite(offset int, other []byte) (found bool) {
	s.t.Helper()
	f, err := os.OpenFile(s.path, os.O_WRONLY, 0)
	check(s.t, err)
	_, err = f.WriteAt(other, int64(offset))
	check(s.t, err)
	got, err := s.read()
	if found = errors.Is(err, vfs.ErrDamaged); !found && (err != nil || !maps.Equal(got, s.holds)) {
		s.t.Fatalf("with %d other bytes at offset %d, it holds %d entries of %d: %v", len(other), offset, len(got), len(s.holds), err)
	}
	_, err = f.WriteAt(s.bytes[offset:][:len(other)], int64(offset))
	check(s.t, errors.Join(err, f.Close()))
	return found
}

// pages returns the part of the file that is in use.
func (s sample) pages() [][]byte {
	f, err := format2.Open(s.path)
	check(s.t, err)
	defer f.Close()
	return slices.Collect(slices.Chunk(s.bytes[:f.Size()], pageSize))
}

func TestIntactFileGivesEachKeyOnceWithItsNewestValue(t *testing.T) {
	s := newSample(t, 1)
	got, err := s.read()
	if check(t, err); !maps.Equal(got, s.holds) {
		t.Errorf("it holds %d entries, which are not the %d that were written", len(got), len(s.holds))
	}
}

// Every bit of each page's header and first element is flipped, and then some anywhere.
func TestFlippedBitIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	s, random, found := newSample(t, 1), rand.New(rand.NewPCG(1, 2)), 0
	flip := func(offset, bit int) {
		if s.overwrite(offset, []byte{s.bytes[offset] ^ 1<<bit}) {
			found++
		}
	}
	for page := range s.pages() {
		for bit := range 32 * 8 {
			flip(page*pageSize+bit/8, bit%8)
		}
		for range 100 {
			flip(page*pageSize+random.IntN(1+random.IntN(pageSize)), random.IntN(8))
		}
	}
	if found == 0 {
		t.Error("no flip was found")
	}
}

// An older page has good checksums and fits its parent. Only the digest exposes it.
func TestLostOrMisplacedPageIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	s, older := newSample(t, 2), newSample(t, 1).pages()
	pages := s.pages()
	for i, page := range pages {
		if found := s.overwrite(i*pageSize, older[i]); !found && bytes.Contains(page, []byte(" of 2;")) {
			t.Errorf("page %d passes with its older values", i)
		}
		s.overwrite(i*pageSize, make([]byte, pageSize))
		for _, other := range pages {
			s.overwrite(i*pageSize, other)
		}
	}
}

func TestShortFileIsDamage(t *testing.T) {
	s := newSample(t, 1)
	for size := len(s.pages())*pageSize - 1; size >= 0; size -= pageSize / 3 {
		check(t, os.Truncate(s.path, int64(size)))
		if _, err := s.read(); !errors.Is(err, vfs.ErrDamaged) {
			t.Fatalf("with %d bytes: %v", size, err)
		}
	}
}

func TestOtherVersionIsNotDamage(t *testing.T) {
	const headerBucket = 16
	s, key, header := newSample(t, 1), []byte("header"), []byte{format2.Format - 1, 0, 0, 0}
	sum := crc32.Update(uint32(len(key)<<8|headerBucket), crc32.MakeTable(crc32.Castagnoli), slices.Concat(key, header))
	db, err := bbolt.Open(s.path, 0o600, nil)
	check(t, err)
	check(t, errors.Join(db.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket([]byte{'a' + headerBucket}).Put(key, binary.LittleEndian.AppendUint32(header, sum))
	}), db.Close()))
	if _, err := s.read(); !errors.Is(err, vfs.ErrVersion) || errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("got %v, want an error of version", err)
	}
}
