//go:build crashpoints

package raftlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/storage/vfs/fault/faulttest"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func failing(step vfs.Step, action fault.Action, after bool) fault.Plan {
	return fault.Plan{Rules: []fault.Rule{{Step: string(step), Action: action, After: after}}}
}

// abandon ends the log as a killed process would, with nothing more synced.
func abandon(t *testing.T, l *Log) {
	must(t, errors.Join(l.keeper.close(), l.marks.file.Close()))
}

func TestFullDiskCanBeRetried(t *testing.T) {
	dir, d := faulttest.New(t)
	l := open(t, dir)
	want := syncBatch(t, l, 100)
	l.SetNote([]byte("note"))
	for _, plan := range []fault.Plan{{Full: true}, failing(stepWrite, fault.NoSpace, true), {Full: true}} {
		must(t, d.Set(plan))
		want = append(want, appendBatch(l, 5_000, 600_000, 10)...)
		if err := l.Sync(); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrBroken) || l.Counter() != 1 {
			t.Fatalf("sync: %v, with counter %d", err, l.Counter())
		}
		wantEntries(t, l, want)
	}
	must(t, errors.Join(d.Set(fault.Plan{}), l.Sync()))
	abandon(t, l)
	must(t, d.PowerCut())
	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, want)
	if string(l.Note()) != "note" || l.Counter() != 2 {
		t.Fatalf("note %q, counter %d", l.Note(), l.Counter())
	}
}

// What a failed write left must not pass for a damaged batch after a shorter one.
func TestShorterRetryLeavesNothingBehind(t *testing.T) {
	dir, d := faulttest.New(t)
	l := open(t, dir)
	must(t, d.Set(failing(stepWrite, fault.NoSpace, true)))
	appendBatch(l, 5_000)
	if err := l.Sync(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("sync: %v", err)
	}
	must(t, errors.Join(d.Set(fault.Plan{}), l.Reset(9, 1)))
	want := syncBatch(t, l, 10)
	must(t, l.Close())
	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, want)
}

func TestFailedSyncIsFinal(t *testing.T) {
	dir, d := faulttest.New(t)
	l := open(t, dir)
	defer l.Close()
	must(t, d.Set(failing(stepSync, fault.NoSpace, false)))
	appendBatch(l, 10)
	for range 2 {
		if err := l.Sync(); !errors.Is(err, ErrBroken) || errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("sync: %v", err)
		}
		must(t, d.Set(fault.Plan{}))
	}
}

func TestABatchThatGivesWayIsStillWholeOrAbsent(t *testing.T) {
	dir, d := faulttest.New(t)
	l := open(t, dir)
	l.GiveWay(true)
	want := syncBatch(t, l, 5_000, 600_000, 900_000, 10, 700_000, 10)

	must(t, d.Set(fault.Plan{Rules: []fault.Rule{{Step: string(stepWriteBack), Action: fault.NoSpace, Skip: 2}}}))
	appendBatch(l, 900_000, 900_000, 900_000, 900_000, 10)
	if err := l.Sync(); !errors.Is(err, ErrBroken) || errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("sync: %v", err)
	}
	abandon(t, l)
	must(t, d.Set(fault.Plan{}))
	for range 2 {
		l = open(t, dir)
		wantEntries(t, l, want)
		abandon(t, l)
		must(t, d.PowerCut())
	}
}

// A killed process leaves its last batch in the page cache. Once a restart has
// shown that batch, it may be acknowledged, so a power cut must not take it.
func TestOpenSecuresWhatItShows(t *testing.T) {
	dir, d := faulttest.New(t)
	l := open(t, dir)
	must(t, d.Set(failing(stepSync, fault.IOError, false)))
	want := appendBatch(l, 3_000)
	if l.Sync() == nil {
		t.Fatal("the batch was synced")
	}
	abandon(t, l)
	must(t, d.Set(fault.Plan{}))
	for range 2 {
		l = open(t, dir)
		wantEntries(t, l, want)
		abandon(t, l)
		must(t, d.PowerCut())
	}
}

func TestFreedSegmentsMayComeBack(t *testing.T) {
	dir, d := faulttest.New(t)
	l := open(t, dir)
	want := fillSegments(t, l, 3)
	l.Trim(uint64(len(want) - 1))
	waittest.Until(t, "old segments to go", func() bool { return l.keeper.all()[0].number == 3 })
	abandon(t, l)
	must(t, d.PowerCut())
	l = open(t, dir)
	defer l.Close()
	wantEntries(t, l, want[len(want)-1:])
	if paths, err := segmentPaths(dir); len(paths) != 1 {
		t.Fatalf("segments %v, %v", paths, err)
	}
}
