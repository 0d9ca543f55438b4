package backend

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// thinned returns the revisions that Thin deletes from 2,000, if it is told of
// the given ones and has to ask about the rest of the garbage.
func thinned(t *testing.T, known, garbage func(revision uint64) bool) (deleted int) {
	r := newReplica(t)
	r.applyTo(2000)
	r.flush()
	v := r.Pin()
	defer v.Release()
	s := &Sweep{layers: layers{upper: noChanges.fork(), lower: noChanges, base: v.base}, tally: new(tally)}
	var keys [][]byte
	for revision := uint64(1); revision <= 2000; revision++ {
		if known(revision) {
			keys = append(keys, revisionKey(revision))
		}
	}
	check(t, s.Thin(historyBucket, keys, func(key, _ []byte) (bool, error) { return garbage(binary.BigEndian.Uint64(key)), nil }))
	for _, c := range s.upper.list(historyBucket) {
		if !garbage(binary.BigEndian.Uint64(c.key)) {
			t.Fatalf("the live revision %d was deleted", binary.BigEndian.Uint64(c.key))
		}
		deleted++
	}
	return deleted
}

func TestThinDeletesOnlyWhereAPageIsFreed(t *testing.T) {
	outOfTen := func(n uint64) func(uint64) bool {
		return func(revision uint64) bool { return revision%10 < n && revision < 1900 }
	}
	if deleted := thinned(t, outOfTen(3), outOfTen(3)); deleted != 0 {
		t.Errorf("%d entries were deleted from leaves that stay over half full", deleted)
	}
	if deleted := thinned(t, outOfTen(7), outOfTen(8)); deleted < 1400 {
		t.Errorf("only %d of 1,520 entries were deleted from leaves that merge", deleted)
	}
}

// sparingReplica reports spared garbage for as long as it is busy.
func sparingReplica(t *testing.T) (r *replica, busy *atomic.Bool) {
	r, busy = newReplica(t, func(l *limits) { l.flushEvery, l.busyRate = 5*time.Millisecond, 1 }), new(atomic.Bool)
	hook := func(s *Sweep) {
		if busy.Store(s.Busy()); s.Busy() {
			s.Unfinished()
		}
	}
	r.beforeSweep.Store(&hook)
	r.applyTo(1000)
	r.flush()
	waittest.Until(t, "the sweep spares", busy.Load)
	return r, busy
}

func TestNothingIsSparedForThoseWhoWait(t *testing.T) {
	for name, await := range map[string]func(*replica) error{
		"compaction":      func(r *replica) error { return r.AwaitSwept(patient(t), 20) },
		"defragmentation": func(r *replica) error { return r.Defragment(patient(t)) },
	} {
		r, _ := sparingReplica(t)
		var left atomic.Int32 // each takes a flush that is not busy
		left.Store(40)
		hook := func(s *Sweep) {
			if s.Busy() && left.Load() > 0 || left.Add(-1) > 0 {
				s.Delete(keysBucket, []byte("spared"))
				s.Unfinished()
			}
		}
		r.beforeSweep.Store(&hook)
		r.compact(20)
		if check(t, await(r)); left.Load() > 0 {
			t.Errorf("a %s ended with garbage spared", name)
		}
	}
}

func TestUnfinishedSweepGoesOnWithoutWrites(t *testing.T) {
	_, busy := sparingReplica(t)
	for range 3 {
		busy.Store(false)
		waittest.Until(t, "another step", busy.Load)
	}
}

func TestRateFallsOnceWritesStop(t *testing.T) {
	r := rate{count: 100, at: time.Now().Add(-time.Minute), perSecond: 6000}
	if got := r.update(100); got >= defaultLimits.busyRate {
		t.Errorf("%.0f writes a second, a minute after the last", got)
	}
	if got := r.update(6100); got < defaultLimits.busyRate {
		t.Errorf("%.0f writes a second, after 6,000 at once", got)
	}
}
