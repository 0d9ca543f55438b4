package backend

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestChangesAreFlushedWithoutBeingAsked(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushEvery = 5 * time.Millisecond })
	for index := range uint64(5) {
		r.applyTo(index + 1)
		waittest.Until(t, "the entry is flushed", func() bool { return r.Flushed().Index == index+1 })
	}
}

func TestFileIsCleanedAndShrinksWithoutBeingAsked(t *testing.T) {
	r := newReplica(t, func(l *limits) { *l = defaultLimits })
	r.applyTo(200_000)
	r.flush()
	before, _ := r.Size()
	r.compact(199_000)
	defer func() { t.Logf("from %d bytes to %+v", before, r.view.Load().base.usage) }()
	waittest.Until(t, "the file is a tenth of its size", func() bool { size, _ := r.Size(); return size < before/10 })
	r.expect(200_000)
}

// The sweep crawls until the file has shrunk, and removes the rest in one step. No write follows.
func TestFileThatShrankDuringASweepShrinksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, func(l *limits) { *l = defaultLimits })
		r.applyTo(200_000)
		r.flush()
		before, _ := r.Size()
		r.beforeSweep.Store(new(func(*Sweep) {
			if size, _ := r.Size(); size > before/2 {
				time.Sleep(20 * time.Millisecond)
			}
		}))
		r.compact(199_000)
		time.Sleep(3 * time.Minute)
		if size, inUse := r.Size(); size > before/20 {
			t.Errorf("the file has %d of its %d bytes left, with %d in use", size, before, inUse)
		}
		r.expect(200_000)
	})
}

func TestDefragmentationLeavesLittleButWhatIsInUse(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.sweepBytes = 1 << 20 })
	r.applyTo(20_000)
	r.flush()
	r.compact(19_000)
	check(t, r.Defragment(patient(t)))
	if size, inUse := r.Size(); inUse > 1<<20 || size > 2*inUse {
		t.Fatalf("the file has %d bytes, with %d in use", size, inUse)
	}
	r.restart()
	r.expect(20_000)
}

func TestDefragmentationOutrunsWrites(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes, l.overlayBytes = 1, 1 })
	r.applyTo(100)
	r.flush()
	done := inBackground(func() error { return r.Defragment(patient(t)) })
	for {
		select {
		case err := <-done:
			check(t, err)
			r.expect(r.mark().Index)
			return
		case <-r.Room():
			r.applyTo(r.mark().Index + 100)
		}
	}
}

func TestDefragmentationWaitsForTheCompactionBeforeIt(t *testing.T) {
	r := newReplica(t)
	r.applyTo(5000)
	r.flush()
	r.compact(4000)
	check(t, r.Defragment(patient(t)))
	file, err := os.ReadFile(r.view.Load().base.file.path)
	check(t, err)
	if bytes.Contains(file, valueAt(3999)) || !bytes.Contains(file, valueAt(4000)) {
		t.Fatal("the file should hold the value at the floor, and none below")
	}
}

func TestSweepThatARestartInterruptedGoesOn(t *testing.T) {
	r := newReplica(t)
	r.applyTo(5000)
	r.compact(4000)
	r.restart()
	waittest.Until(t, "the history starts at the floor", func() bool { return r.oldestRevision() == 4000 })
}

func TestReplayAfterASwapGetsOneFlushOfRoom(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes, l.overlayBytes = 100<<10, 10<<20 })
	// roomBehindAFlush writes several flushes' worth while one is held up.
	roomBehindAFlush := func() bool {
		index := r.mark().Index
		awaitPause, resume := r.pauseFlusher(func(s *Sweep) bool { return s.Mark().Index > index })
		r.applyTo(index + 1000)
		awaitPause()
		r.applyTo(index + 2000)
		room := r.Room() == alwaysRoom
		resume()
		r.flush()
		return room
	}
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	if roomBehindAFlush() {
		t.Error("a replay may fill the whole overlay")
	}
	if !roomBehindAFlush() {
		t.Error("the overlay has no slack, though the replay is over")
	}
}

func TestFullOverlayIsFlushedHoweverLateTheFlushWasDrawn(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes = 100 << 10 })
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	check(t, r.AwaitSwept(patient(t), 0))
	for range 50 { // each flush draws anew
		r.view.Load().generation.replaying.Store(true)
		for r.Room() == alwaysRoom && r.view.Load().upper.bytes < r.limits.flushBytes {
			r.applyTo(r.mark().Index + 1)
		}
		receive(t, "room in the overlay", r.Room())
	}
}

func TestOverlayIsFlushedOnceItsLimitFallsBelowIt(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.flushBytes, l.overlayBytes = 100<<10, 200<<10 })
	g := r.view.Load().generation
	awaitPause, resume := r.pauseFlusher(func(s *Sweep) bool { return s.Mark().Index == 1 })
	r.applyTo(1)
	g.urgent.Raise()
	awaitPause()
	select {
	case <-g.urgent: // the flusher's first round had begun unasked
	default:
	}
	g.growth.added.Store(10 << 20) // which the end of this flush takes back
	r.applyTo(1000)
	resume()
	waittest.Until(t, "the first flush", func() bool { return r.Flushed().Index >= 1 })
	receive(t, "room in the overlay", r.Room())
}
