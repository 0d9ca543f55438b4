package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// untilReused writes and trims until batches go to a file that has held others. It returns the last batch.
func untilReused(t failer, l *Log) (last []*raftpb.Entry) {
	l.Upgrade()
	waittest.Until(t, "a reused file", func() bool {
		last = syncBatch(t, l, 10_000)
		l.Trim(last[0].GetIndex() - 1)
		return l.writer.segment.reused
	})
	return last
}

func TestNothingNewIsWrittenBeforeTheUpgrade(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	for n := uint64(2); n < 6; n++ {
		entries := fillSegments(t, l, n)
		l.Trim(entries[0].GetIndex())
	}
	must(t, l.Close())
	files, err := os.ReadDir(dir)
	must(t, err)
	if slices.ContainsFunc(files, func(f os.DirEntry) bool { return isCompanion(f.Name()) }) || l.writer.segment.reused {
		t.Errorf("the third release could not read %v", files)
	}
}

func TestTornBatchAmongOldBytesIsDroppedWhole(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	want := untilReused(t, l)
	path, start := l.writer.segment.path, l.writer.end
	old, err := os.ReadFile(path)
	must(t, err)
	syncBatch(t, l, 140_000, 2_000)
	end := l.writer.end
	must(t, l.Close())
	written, err := os.ReadFile(path)
	must(t, err)
	old = append(old, make([]byte, len(written))...)
	rapid.Check(t, func(t *rapid.T) {
		staleMark(t, dir)
		edit(t, path, func([]byte) []byte {
			torn := slices.Clone(written)
			for _, sector := range rapid.SliceOfN(rapid.Int64Range(start/sectorSize+1, end/sectorSize-1), 1, 9).Draw(t, "lost") {
				copy(torn[sector*sectorSize:], old[sector*sectorSize:][:sectorSize])
			}
			return torn
		})
		l := open(t, dir)
		wantEntries(t, l, want)
		must(t, l.Close())
		if info, err := os.Stat(path); err != nil || info.Size() != start {
			t.Fatalf("the rest of the torn batch is still there: %v", err)
		}
	})
}

// Promises: disk-5.
func TestLossesAmongOldBytesAreDamage(t *testing.T) {
	for name, c := range map[string]struct{ later, marked bool }{"the last batch, marked": {false, true}, "an earlier batch, unmarked": {true, false}} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			l := open(t, dir)
			untilReused(t, l)
			path, end := l.writer.segment.path, l.writer.end
			if c.later {
				syncBatch(t, l, 100)
			}
			must(t, l.Close())
			if !c.marked {
				staleMark(t, dir)
			}
			edit(t, path, func(data []byte) []byte { data[end-1] ^= 1; return data })
			wantOpenError(t, dir, vfs.ErrDamaged)
		})
	}
}

func TestFreedFilesGoOnceTheLoadHasNoUseForThem(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	defer l.Close()
	l.Upgrade()
	fillSegments(t, l, 5)
	l.Trim(l.last)
	waittest.Until(t, "one segment, and at most a spare and a freed file", func() bool {
		segments, _ := segmentPaths(dir)
		freed, _ := filepath.Glob(filepath.Join(dir, "*"+freedSuffix))
		return len(segments) <= 2 && len(freed) <= 1
	})
}

// summarized returns a closed log whose first two segments have summaries.
func summarized(t *testing.T) (dir string, entries []*raftpb.Entry) {
	dir = t.TempDir()
	l := open(t, dir)
	l.Upgrade()
	entries = fillSegments(t, l, 3)
	waittest.Until(t, "summaries", func() bool { return len(l.keeper.all()[1].loadSummary().frames) > 0 })
	must(t, l.Close())
	return dir, entries
}

// wantDigests checks those of a log that has just been opened, and has these entries.
func wantDigests(t failer, l *Log, entries []*raftpb.Entry) {
	t.Helper()
	want := epoch.DigestAt(l.trimmed, 0)
	for _, e := range entries {
		want = want.Add(e.GetIndex(), e.GetData())
	}
	if got, ok := l.TakeDigests(); (ok || len(entries) > 0) && (got.First != want.First || !slices.Equal(got.Sums, want.Sums)) {
		t.Fatalf("digests %v, want %v", got, want)
	}
}

// Promises: disk-6.
func TestDamageBehindASummaryIsFoundAfterTheStart(t *testing.T) {
	dir, want := summarized(t)
	edit(t, segmentPath(dir, 2), func(data []byte) []byte { data[firstFrame+500]++; return data })
	failures := make(chan error, 1)
	opts := options(dir)
	opts.Fail = func(err error) { failures <- err }
	l, err := openReading(opts, 0)
	must(t, err)
	defer l.Close()
	wantDigests(t, l, want)
	waittest.Until(t, "the report", func() bool { return len(failures) > 0 })
	if err := <-failures; !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("reported %v", err)
	}
}

func TestWrongSummaryIsPassedOver(t *testing.T) {
	for name, spoil := range map[string]func(own, other []byte) []byte{
		"flipped":   func(own, _ []byte) []byte { own[len(own)/2] ^= 1; return own },
		"cut short": func(own, _ []byte) []byte { return own[:len(own)/2] },
		"empty":     func(_, _ []byte) []byte { return nil },
		"another's": func(_, other []byte) []byte { return other },
	} {
		t.Run(name, func(t *testing.T) {
			dir, want := summarized(t)
			other, err := os.ReadFile(filepath.Join(dir, "000000000001"+summarySuffix))
			must(t, err)
			edit(t, filepath.Join(dir, "000000000002"+summarySuffix), func(own []byte) []byte { return spoil(own, other) })
			l, err := openReading(options(dir), 0)
			must(t, err)
			defer l.Close()
			wantDigests(t, l, want)
			wantEntries(t, l, want)
		})
	}
}

// Promises: disk-6.
func TestSummariesHideNoLoss(t *testing.T) {
	for name, lose := range map[string]func(dir string) error{
		"a segment":            func(dir string) error { return os.Remove(segmentPath(dir, 2)) },
		"the end of a segment": func(dir string) error { return os.Truncate(segmentPath(dir, 2), 50_000) },
		"all later batches":    func(dir string) error { return os.Truncate(segmentPath(dir, 3), firstFrame) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, _ := summarized(t)
			staleMark(t, dir)
			must(t, lose(dir))
			if _, err := openReading(options(dir), 0); !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("open: %v", err)
			}
		})
	}
}
