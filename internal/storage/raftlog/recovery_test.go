package raftlog

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// syncBatch appends entries of the given sizes, in term 1, and syncs them.
func syncBatch(t failer, l *Log, sizes ...int) []*raftpb.Entry {
	t.Helper()
	entries := appendBatch(l, sizes...)
	must(t, l.Sync())
	return entries
}

func appendBatch(l *Log, sizes ...int) (entries []*raftpb.Entry) {
	last, _ := l.LastIndex()
	for _, size := range sizes {
		last++
		entries = append(entries, entry(last, 1, size))
	}
	l.Append(entries, &raftpb.HardState{Term: new(uint64(1)), Commit: new(last)})
	return entries
}

// wantEntries checks that the log ends with exactly these entries.
func wantEntries(t failer, l *Log, want []*raftpb.Entry) {
	t.Helper()
	end := want[len(want)-1].GetIndex()
	if last, _ := l.LastIndex(); last != end || l.HardState().GetCommit() != end {
		t.Fatalf("the log ends at %d with commit %d, want %d", last, l.HardState().GetCommit(), end)
	}
	checkEntries(t, l, want, math.MaxUint64)
}

// fillSegments syncs batches until the writer is in the nth segment.
func fillSegments(t failer, l *Log, n uint64) (entries []*raftpb.Entry) {
	t.Helper()
	waittest.Until(t, "more segments", func() bool {
		entries = append(entries, syncBatch(t, l, 20_000, 20_000)...)
		return l.writer.segment.number >= n
	})
	return entries
}

// edit changes a file in place, so that it keeps its identity.
func edit(t failer, path string, change func(data []byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(data), 0o600))
}

// staleMark stands for a power cut before the last batch was marked.
func staleMark(t failer, dir string) {
	edit(t, filepath.Join(dir, marksName), func(data []byte) []byte { clear(data[:markSize]); return data })
}

func wantOpenError(t failer, dir string, want error) {
	t.Helper()
	l, err := Open(options(dir))
	if err == nil {
		must(t, l.Close())
	}
	if !errors.Is(err, want) {
		t.Fatalf("open: %v, want: %v", err, want)
	}
}

func TestTornBatchIsDroppedWhole(t *testing.T) {
	root := t.TempDir()
	sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 30, 490, 2_000, 140_000}), 1, 4)
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		l := open(t, dir)
		defer func() { must(t, errors.Join(l.Close(), os.RemoveAll(dir))) }()
		want := syncBatch(t, l, sizes.Draw(t, "first")...)
		for range 3 { // what one tear leaves must not confuse the next
			before, start := l.writer.segment, l.writer.end
			last := syncBatch(t, l, sizes.Draw(t, "torn")...)
			if l.writer.segment != before {
				start = firstFrame
			}
			path, end := l.writer.segment.path, l.writer.end
			must(t, l.Close())
			staleMark(t, dir)
			edit(t, path, func(data []byte) []byte {
				torn := tear(t, slices.Clone(data), start, end)
				if slices.Equal(torn, data) {
					want = append(want, last...)
				}
				return torn
			})
			l = open(t, dir)
			wantEntries(t, l, want)
		}
	})
}

// tear loses some sectors of [start, end), or the end of the file.
func tear(t *rapid.T, data []byte, start, end int64) []byte {
	for _, sector := range rapid.SliceOf(rapid.Int64Range(start/sectorSize, (end-1)/sectorSize)).Draw(t, "lost") {
		clear(data[max(start, sector*sectorSize):min(end, (sector+1)*sectorSize)])
	}
	if rapid.IntRange(0, 3).Draw(t, "short") == 0 {
		return data[:rapid.Int64Range(start, end-1).Draw(t, "size")]
	}
	return data
}

// Promises: disk-3.
func TestEveryFlippedByteIsDamage(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	syncBatch(t, l, 10, 0, 300)
	want := syncBatch(t, l, 200, 50)
	path, end := l.writer.segment.path, l.writer.end
	must(t, errors.Join(l.Close(), os.Truncate(path, 4096)))
	staleMark(t, dir) // so that the last batch has no proof that it was synced
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	data, err := os.ReadFile(path)
	must(t, err)
	for at := range end {
		_, err := f.WriteAt([]byte{data[at] ^ 0x10}, at)
		must(t, err)
		wantOpenError(t, dir, vfs.ErrDamaged)
		_, err = f.WriteAt(data[at:at+1], at)
		must(t, err)
	}
	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, want)
}

func TestLossesAreDamage(t *testing.T) {
	type layout struct {
		dir        string
		paths      []string // of three segments with batches
		start, end int64    // of the last batch
	}
	zero := func(path string, from, to int64) {
		edit(t, path, func(data []byte) []byte { clear(data[from:to]); return data })
	}
	cases := map[string]struct {
		needsMark bool // only the mark tells this from a torn write
		lose      func(layout)
	}{
		"first segment":             {false, func(l layout) { must(t, os.Remove(l.paths[0])) }},
		"middle segment":            {false, func(l layout) { must(t, os.Remove(l.paths[1])) }},
		"last segment":              {true, func(l layout) { must(t, errors.Join(os.Remove(l.paths[2]), os.RemoveAll(segmentPath(l.dir, 4)))) }},
		"first segment's batches":   {false, func(l layout) { must(t, os.Truncate(l.paths[0], firstFrame)) }},
		"end of a middle segment":   {false, func(l layout) { must(t, os.Truncate(l.paths[1], 50_000)) }},
		"a header":                  {false, func(l layout) { must(t, os.Truncate(l.paths[2], 0)) }},
		"sector before last batch":  {false, func(l layout) { zero(l.paths[2], l.start-1024, l.start) }},
		"start of the last segment": {false, func(l layout) { zero(l.paths[2], firstFrame, 4096) }},
		"last batch":                {true, func(l layout) { zero(l.paths[2], l.start, l.end) }},
		"last byte":                 {true, func(l layout) { must(t, os.Truncate(l.paths[2], l.end-1)) }},
		"every segment": {true, func(l layout) {
			paths, _ := segmentPaths(l.dir)
			for _, path := range paths {
				must(t, os.Remove(path))
			}
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			at := layout{dir: t.TempDir()}
			l := open(t, at.dir)
			fillSegments(t, l, 3)
			at.start = l.writer.end
			syncBatch(t, l, 2_000)
			at.end = l.writer.end
			must(t, l.Close())
			at.paths, _ = segmentPaths(at.dir)
			if !c.needsMark {
				staleMark(t, at.dir)
			}
			c.lose(at)
			wantOpenError(t, at.dir, vfs.ErrDamaged)
			wantOpenError(t, at.dir, vfs.ErrDamaged) // the first attempt hid nothing
		})
	}
}

func TestDamageAfterOpenFailsTheRead(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	syncBatch(t, l, 1000)
	must(t, l.Close())
	l = open(t, dir)
	defer l.Close()
	edit(t, segmentPath(dir, 1), func(data []byte) []byte { data[firstFrame+500]++; return data })
	if _, err := l.Entries(1, 2, 0); !errors.Is(err, vfs.ErrDamaged) {
		t.Fatalf("read: %v", err)
	}
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	dir := t.TempDir()
	must(t, open(t, dir).Close())
	edit(t, segmentPath(dir, 1), func(data []byte) []byte {
		le.PutUint32(data[len(segmentMagic):], formatReused+1)
		le.PutUint32(data[firstFrame-4:], checksum(data[:firstFrame-4]))
		return data
	})
	wantOpenError(t, dir, vfs.ErrVersion)
}

func TestCopyIsRefusedUnlessAllowed(t *testing.T) {
	root := t.TempDir()
	made, moved, copied := root+"/made", root+"/moved", root+"/copied"
	l := open(t, made)
	want := fillSegments(t, l, 2)
	must(t, errors.Join(l.Close(), os.Rename(made, moved), os.CopyFS(copied, os.DirFS(moved))))
	must(t, open(t, moved).Close())
	wantOpenError(t, copied, ErrCopied)

	opts := options(copied)
	opts.AllowCopy = true
	l, err := Open(opts)
	must(t, err)
	defer l.Close()
	wantEntries(t, l, want)
}
