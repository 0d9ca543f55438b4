package backend

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// A flush of longFlush entries is more than a short backlog.
const longFlush = 20_000

// laggingReplica returns one that has committed 1,000 entries, and whose file may lag.
// Each later piece first goes through send.
func laggingReplica(t *testing.T, send func() error, tune ...func(*limits)) *replica {
	r := newReplica(t, append(tune, func(l *limits) {
		l.diskWait, l.sweepBytes = time.Millisecond, 1<<20
		l.freeBytes = func(string) int64 { return 1 << 40 }
	})...)
	r.applyTo(1000)
	r.heavy = true
	r.restart()
	b := r.backlog()
	b.sending.Lock()
	defer b.sending.Unlock()
	b.send = func(int64, int64) (time.Duration, error) { return 0, send() }
	return r
}

func (r *replica) backlog() *backlog { return r.view.Load().base.file.device.backlog }

// stalledReplica returns a laggingReplica whose disk takes no piece until it is resumed, and then gives that result.
func stalledReplica(t *testing.T) (_ *replica, resume func(error)) {
	var result error
	resumed, once := make(chan struct{}), new(sync.Once)
	r := laggingReplica(t, func() error { <-resumed; return result })
	resume = func(err error) { once.Do(func() { result = err; close(resumed) }) }
	t.Cleanup(func() { resume(nil) })
	return r, resume
}

// storeTo applies the entries up to last, compacts those from before this flush, and waits until the file has that.
func (r *replica) storeTo(last uint64) {
	r.t.Helper()
	r.applyTo(last)
	floor := int64(last) - longFlush + 1000
	r.compact(floor)
	check(r.t, r.Store(patient(r.t)))
	check(r.t, r.AwaitSwept(patient(r.t), floor))
}

// The compactions free the extents of the last commit, which later drafts must leave alone.
//
// Promises: disk-7.
func TestLaggingFileTakesFlushesAndKeepsItsLastCommit(t *testing.T) {
	r, resume := stalledReplica(t)
	const last = 3 * longFlush
	for index := uint64(longFlush); index <= last; index += longFlush {
		r.storeTo(index)
		r.expect(index)
		if flushed := r.Flushed().Index; flushed != 1000 || r.Unflushed() != 0 {
			t.Fatalf("at %d the log may go up to %d, and %d bytes are in overlays", index, flushed, r.Unflushed())
		}
	}
	r.afterCrash().expect(1000)

	resume(nil)
	waittest.Until(t, "the lag has ended by itself", func() bool { return r.Flushed().Index == last })
	r.afterCrash().expect(last)
}

func TestLaggingFileCanBeCopiedAndScrubbed(t *testing.T) {
	r, _ := stalledReplica(t)
	r.storeTo(longFlush)

	other := newReplica(t)
	other.install(other.stage(r.image()))
	other.restart()
	other.expect(longFlush)

	var at btree.Scrub
	for ended := false; !ended; {
		var err error
		ended, err = r.view.Load().generation.scrubOnce(&at)
		check(t, err)
	}
}

func TestFlushWaitsForTheCommitThatEndsALag(t *testing.T) {
	r, resume := stalledReplica(t)
	r.storeTo(longFlush)
	g := r.view.Load().generation
	var found uint64
	flushed := inBackground(func() error {
		err := r.Flush(patient(t))
		found = r.Flushed().Index
		return err
	})
	waittest.Until(t, "Flush has asked for a commit", g.commitAwaited)
	resume(nil)
	check(t, receive(t, "the flush", flushed))
	if found != longFlush {
		t.Fatalf("Flush returned with %d entries durable", found)
	}
}

// Here nothing is sent in the background, so the backlog is always as long as it may be.
func TestLagEndsWithinItsLimitAndSlowsFlushesByDegrees(t *testing.T) {
	const limit = 60 << 20
	r := laggingReplica(t, func() error { return nil }, func(l *limits) { l.lagBytes = limit })
	b := r.backlog()
	b.mu.Lock()
	b.hasSender = true
	b.mu.Unlock()

	var longest int64
	index := uint64(longFlush)
	for ; r.Flushed().Index == 1000; index += longFlush / 2 {
		if written := r.Usage().Written[btree.NewRecords]; written > limit {
			t.Fatalf("%d bytes have been written, and none is committed", written)
		}
		r.applyTo(index)
		check(t, r.Store(patient(t)))
		unsent, _ := b.size()
		longest = max(longest, unsent)
	}
	if longest < limit/3 || longest > limit/2+vfs.LargestPiece {
		t.Errorf("the backlog reached %d bytes, and should reach about half of %d", longest, limit)
	}
}

// Promises: disk-8.
func TestWriteThatIsDroppedDuringALagIsNeverCommitted(t *testing.T) {
	r, resume := stalledReplica(t)
	r.storeTo(longFlush)
	resume(syscall.EIO)
	if err := receive(t, "the report", r.failures); errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("got %v, want an I/O error that is not damage", err)
	}
	r.restart()
	r.expect(1000)
}

func TestSwapDropsTheBacklogOfTheOldFile(t *testing.T) {
	r, resume := stalledReplica(t)
	r.storeTo(longFlush)
	old := r.backlog()
	r.install(r.stage(snapshotAt(t, longFlush+1, longFlush)))
	waittest.Until(t, "the backlog is given up", func() bool { _, err := old.size(); return err != nil })
	resume(nil)
	r.awaitOneFile()
	if unsent, _ := old.size(); unsent <= shortBacklog {
		t.Errorf("all but %d bytes were sent, for a file that nothing will read", unsent)
	}
	r.restart()
	r.expect(longFlush + 1)
}

func TestCleanerIsGivenTimeForWhatALagLeaves(t *testing.T) {
	var l leeway
	began := time.Now()
	at := func(seconds int) int64 {
		return l.after(0, began.Add(time.Duration(seconds)*time.Second), 1<<30, 1<<40, 1<<40)
	}
	at(0)
	l.postpone(20*cleaningRate, 10*cleaningRate)
	for _, c := range []struct{ second, left int }{{0, 10}, {4, 6}, {11, 0}} {
		if got := at(c.second); got != int64(c.left)*cleaningRate {
			t.Errorf("after %d s the leeway is %d, want %d s of cleaning", c.second, got, c.left)
		}
	}
}
