package raftlog

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestTrimFreesSegmentsAndKeepsTheState(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	l.SetNote([]byte("set in the first segment"))
	entries := fillSegments(t, l, 4)
	const keep = 200_000
	index := l.KeepFrom(keep)
	if kept := (len(entries) - int(index)) * 20_000; kept < keep || kept > keep+2*spanBytes {
		t.Fatalf("%d bytes would stay, want about %d", kept, keep)
	}
	l.Trim(index)
	waittest.Until(t, "the second segment to go", func() bool {
		_, err := os.Stat(segmentPath(dir, 2))
		return err != nil
	})
	counter := l.Counter()
	must(t, l.Close())

	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, entries[index:])
	if first, _ := l.FirstIndex(); first == 1 || l.Counter() != counter || string(l.Note()) != "set in the first segment" {
		t.Fatalf("first index %d, counter %d, note %q", first, l.Counter(), l.Note())
	}
}

// The oldest segment can start with entries that a later batch replaced, from an
// index that only a freed segment held.
func TestConflictReachesIntoAFreedSegment(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	fillSegments(t, l, 2)
	want := []*raftpb.Entry{entry(3, 2, 10), entry(4, 2, 10)}
	l.Append(want, &raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(4))})
	must(t, l.Sync())
	l.Trim(2)
	waittest.Until(t, "the first segment to go", func() bool { return l.keeper.all()[0].number == 2 })
	must(t, l.Close())
	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, want)
	if term, err := l.Term(2); term != 1 {
		t.Fatalf("term of 2 is %d, %v", term, err)
	}
}

func TestMemoryAndPreallocationAreBounded(t *testing.T) {
	l := open(t, t.TempDir())
	defer l.Close()
	syncBatch(t, l, 100)
	if s := l.keeper.all(); len(s) != 1 || s[0].size != minSegmentBytes || l.keeper.wantAfter != 0 {
		t.Fatalf("a nearly empty log has %d segments", len(s))
	}
	const batches, each = 400, 16_000
	for range batches {
		syncBatch(t, l, slices.Repeat([]int{each / 100}, 100)...)
	}
	if len(l.spans) > batches*each/spanBytes+10 || l.tail.bytes > tailBytes {
		t.Fatalf("%d spans, and a tail of %d bytes", len(l.spans), l.tail.bytes)
	}
}

// Appends replace entries that a Sync is writing, while others read and trim.
func TestConcurrentUse(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	var committed atomic.Uint64
	var done atomic.Bool
	var others sync.WaitGroup
	repeat := func(work func() error) {
		others.Go(func() {
			for !done.Load() {
				if err := work(); err != nil && !errors.Is(err, raft.ErrCompacted) {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(l.Sync)
	repeat(func() error {
		first, _ := l.FirstIndex()
		entries, err := l.Entries(first, committed.Load()+1, 1<<20)
		for i, e := range entries {
			if index := first + uint64(i); e.GetIndex() != index || e.GetTerm() != 2*index {
				return errors.New("read an entry that had been replaced")
			}
		}
		return err
	})
	var want []*raftpb.Entry
	for i := uint64(1); i <= 3000; i++ {
		l.Append([]*raftpb.Entry{entry(i, 2*i-1, 100), entry(i+1, 2*i-1, 100)}, nil)
		want = append(want, entry(i, 2*i, 8_000))
		l.Append(want[i-1:], &raftpb.HardState{Commit: new(i)})
		committed.Store(i)
		l.Trim(i - min(i, 1000))
	}
	done.Store(true)
	others.Wait()
	must(t, errors.Join(l.Sync(), l.Close()))
	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, want[2000:])
}

func TestWorksWithoutFreeDescriptors(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir)
	defer l.Close()
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	restore := func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }
	defer restore()
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 3, Max: limit.Max}))

	var want []*raftpb.Entry
	for range 2 * tailBytes / 100_000 {
		want = append(want, syncBatch(t, l, 100_000)...)
	}
	checkEntries(t, l, want, math.MaxUint64)
	if n := l.writer.segment.number; n != 1 {
		t.Fatalf("segment %d was opened in spite of the limit", n)
	}
	restore()
	waittest.Until(t, "a new segment", func() bool { syncBatch(t, l, 1); return l.writer.segment.number == 2 })
}
