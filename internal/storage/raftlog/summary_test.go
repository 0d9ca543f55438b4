package raftlog

import (
	"errors"
	"math"
	"os"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// summarisedLog returns a closed log of which a start skips at least the first two segments.
func summarisedLog(t *testing.T) (dir string, segments []*segment, entries []*raftpb.Entry) {
	dir = t.TempDir()
	l := openSmall(t, dir)
	l.SetNote([]byte("note"))
	entries = fillSegments(t, l, 6)
	segments = l.keeper.all()
	waittest.Until(t, "the summaries", func() bool { _, err := os.Stat(segments[4].pathWith(summarySuffix)); return err == nil })
	must(t, l.Close())
	return dir, segments, entries
}

func TestStartSkipsOldSegmentsAndAReadChecksThem(t *testing.T) {
	dir, segments, entries := summarisedLog(t)
	edit(t, segments[0].path, func(data []byte) []byte { data[10_000]++; return data })
	l := openSmall(t, dir)
	defer l.Close()
	wantEntries(t, l, entries[4:])
	if _, err := l.Entries(1, 2, math.MaxUint64); !errors.Is(err, vfs.ErrDamaged) || string(l.Note()) != "note" {
		t.Fatalf("read: %v, with the note %q", err, l.Note())
	}
}

func TestBadSummaryIsPassedOver(t *testing.T) {
	dir, segments, entries := summarisedLog(t)
	path := segments[1].pathWith(summarySuffix)
	others, err := os.ReadFile(segments[0].pathWith(summarySuffix))
	must(t, err)
	for _, spoil := range []func([]byte) []byte{
		func(data []byte) []byte { data[5]++; return data },
		func(data []byte) []byte { return data[:len(data)/2] },
		func([]byte) []byte { return nil },
		func([]byte) []byte { return others },
	} {
		edit(t, path, spoil)
		l := openSmall(t, dir)
		wantEntries(t, l, entries)
		waittest.Until(t, "a new summary", func() bool { return len(segments[1].loadSummary().frames) > 0 })
		must(t, l.Close())
	}
}

func TestSummaryHidesNoLoss(t *testing.T) {
	for name, lose := range map[string]func([]*segment) error{
		"end of a segment": func(s []*segment) error { return os.Truncate(s[1].path, 50_000) },
		"segment":          func(s []*segment) error { return os.Remove(s[1].path) },
		"all later batches": func(segments []*segment) (err error) {
			for _, s := range segments[1:] {
				err = errors.Join(err, os.Truncate(s.path, firstFrame), os.Truncate(s.path, minSegmentBytes), os.RemoveAll(s.pathWith(summarySuffix)))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, segments, _ := summarisedLog(t)
			staleMark(t, dir)
			must(t, lose(segments))
			if _, err := Open(smallOptions(dir)); !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("open: %v", err)
			}
		})
	}
}
