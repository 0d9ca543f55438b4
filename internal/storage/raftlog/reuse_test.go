package raftlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// openSmall opens a log whose segments are full at the smallest size.
func openSmall(t failer, dir string) *Log {
	t.Helper()
	l, err := Open(smallOptions(dir))
	must(t, err)
	return l
}

func smallOptions(dir string) Options {
	opts := options(dir)
	opts.fullBytes = minSegmentBytes
	return opts
}

// fillUntilReused syncs and trims until the writer is in a file that was an earlier
// segment's, and returns the last batch.
func fillUntilReused(t failer, l *Log) (last []*raftpb.Entry) {
	t.Helper()
	numbers := map[vfs.Identity]uint64{}
	waittest.Until(t, "a segment to be used again", func() bool {
		last = syncBatch(t, l, 30_000, 30_000)
		l.Trim(last[0].GetIndex() - 1)
		s := l.writer.segment
		id, err := s.file.Identity()
		if must(t, err); numbers[id] == 0 {
			numbers[id] = s.number
		}
		return numbers[id] != s.number
	})
	return last
}

func TestOldSectorsOfAReusedSegmentAreBlank(t *testing.T) {
	dir := t.TempDir()
	l := openSmall(t, dir)
	want := fillUntilReused(t, l)
	s, end := l.writer.segment, endInFile(l)
	must(t, l.Close())
	if data, _ := os.ReadFile(s.path); isZero(data[wholePages(end):][:sectorSize]) {
		t.Fatal("the file was erased")
	}
	l = openSmall(t, dir)
	defer l.Close()
	if wantEntries(t, l, want); l.writer.segment.size < s.size {
		t.Fatal("the old sectors were cut off, as a torn batch is")
	}
}

func TestHardLinkToASegmentKeepsItsContents(t *testing.T) {
	l := openSmall(t, t.TempDir())
	defer l.Close()
	fillUntilReused(t, l)
	s, link := l.writer.segment, filepath.Join(t.TempDir(), "kept.log")
	must(t, os.Link(s.path, link))
	waittest.Until(t, "the next segment", func() bool { syncBatch(t, l, 30_000); return l.writer.segment != s })
	want, err := os.ReadFile(link)
	must(t, err)
	for range 2 * maxReusable {
		fillUntilReused(t, l)
	}
	if got, err := os.ReadFile(link); !bytes.Equal(got, want) {
		t.Fatalf("the linked file has changed: %v", err)
	}
}

func TestFlippedStampInAReusedSegmentIsDamage(t *testing.T) {
	dir := t.TempDir()
	l := openSmall(t, dir)
	fillUntilReused(t, l)
	path, lastSector := l.writer.segment.path, (endInFile(l)-sectorSize)&^(sectorSize-1)
	must(t, l.Close())
	staleMark(t, dir)
	for bit := range int64(8 * stampSize) {
		flip := func(data []byte) []byte { data[lastSector+bit/8] ^= 1 << (bit % 8); return data }
		edit(t, path, flip)
		wantOpenError(t, dir, vfs.ErrDamaged)
		edit(t, path, flip)
	}
}

func TestLostWriteInAReusedSegmentIsDamage(t *testing.T) {
	dir := t.TempDir()
	l := openSmall(t, dir)
	fillUntilReused(t, l)
	path, page := l.writer.segment.path, wholePages(endInFile(l))
	old, err := os.ReadFile(path)
	must(t, err)
	syncBatch(t, l, 3*pageSize)
	syncBatch(t, l, 10)
	must(t, l.Close())
	staleMark(t, dir)
	edit(t, path, func(data []byte) []byte { copy(data[page:], old[page:][:pageSize]); return data })
	wantOpenError(t, dir, vfs.ErrDamaged)
}

func TestCopyOfAReusedSegmentIsRefused(t *testing.T) {
	dir := t.TempDir()
	l := openSmall(t, dir)
	fillUntilReused(t, l)
	path := l.writer.segment.path
	must(t, l.Close())
	data, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path+".copy", data, 0o600), os.Rename(path+".copy", path)))
	wantOpenError(t, dir, ErrCopied)
}

func TestFirstVersionGoesOnAndIsNotReused(t *testing.T) {
	dir := t.TempDir()
	must(t, open(t, dir).Close())
	edit(t, segmentPath(dir, 1), func(data []byte) []byte {
		le.PutUint32(data[len(segmentMagic):], firstVersion)
		le.PutUint32(data[firstFrame-4:], checksum(data[:firstFrame-4]))
		return data
	})
	l := openSmall(t, dir)
	want := fillSegments(t, l, 2)
	must(t, l.Close())
	l = openSmall(t, dir)
	wantEntries(t, l, want)
	want = fillUntilReused(t, l)
	must(t, l.Close())
	l = openSmall(t, dir)
	defer l.Close()
	wantEntries(t, l, want)
}
