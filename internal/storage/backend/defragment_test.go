package backend

import (
	"bytes"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func (r *replica) fileHolds(revision uint64) bool {
	contents, err := os.ReadFile(r.view.Load().base.file.path)
	check(r.t, err)
	return bytes.Contains(contents, valueAt(revision))
}

func TestDefragmentationErasesWhatAnInspectionHeld(t *testing.T) {
	r := healthyReplica(t)
	end, inspected := r.BeginInspection(), r.Pin()
	r.compact(800)
	done := inBackground(func() error { return r.Defragment(patient(t)) })
	waittest.Until(t, "the cleaner to finish", func() bool { return len(r.History()) > 1 })
	inspected.Release()
	end()
	if check(t, receive(t, "the defragmentation", done)); r.fileHolds(500) {
		t.Fatal("a compacted value is still in the file")
	}
}

// roomOf makes the disk look as if it had so many bytes free.
func roomOf(free *atomic.Int64) func(*limits) {
	return func(l *limits) { l.freeBytes = func(string) int64 { return free.Load() } }
}

func TestDefragmentationThatFoundNoRoomDoesNotGoOn(t *testing.T) {
	var free atomic.Int64
	r := healthyReplica(t, roomOf(&free))
	expectError(t, "on a full disk", r.Defragment(patient(t)), syscall.ENOSPC)
	purging := make(chan bool, 1)
	r.beforeSweep.Store(new(func(s *Sweep) {
		select {
		case purging <- s.base.file.engine.Purging():
		default:
		}
	}))
	r.applyTo(1001)
	if r.flush(); receive(t, "the next flush", purging) {
		t.Fatal("the purge is only waiting for room")
	}
}

// Writing to a hole that has been punched takes room from the disk.
func TestCleanerTakesNoPunchedHoleForRoom(t *testing.T) {
	const doomed = 130
	var r *replica
	var started, punched atomic.Bool
	r = newReplica(t, func(l *limits) {
		l.freeBytes = func(string) int64 { // the flusher asks just before the cleaner's step
			if !started.Load() || punched.Load() {
				return 0
			}
			if b := r.view.Load().base; b.usage.File-b.usage.Live-b.usage.Garbage-b.usage.Pinned >= 2*reservedBytes {
				punched.Store(b.file.device.Punch("test.punch", 2<<20, 100<<20) == nil)
			}
			return 0
		}
	})
	started.Store(true)
	b, value := r.Begin(), make([]byte, 1<<20)
	for i := range uint64(doomed + 2) {
		b.Put(historyBucket, revisionKey(i+1), value)
	}
	b.Publish()
	r.flush()
	r.compact(doomed + 1)
	check(t, r.AwaitSwept(patient(t), doomed+1))
	waittest.Until(t, "the holes to be punched", func() bool {
		r.compact(doomed + 1)
		r.flush()
		return punched.Load()
	})
	if r.view.Load().base.file.device.Unallocated() == 0 {
		t.Skip("this file system punches no holes")
	}
	expectError(t, "on a full disk", r.Defragment(patient(t)), syscall.ENOSPC)
	if size, _ := r.Size(); size < doomed<<20 {
		t.Fatalf("the cleaner has moved extents into them: the file has %d bytes", size)
	}
}
