package backend

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// sendingReplica returns a replica with 5,000 revisions whose file is pinned by
// a checkpoint, and which has since been told to compact most of them.
func sendingReplica(t *testing.T) (*replica, *Checkpoint) {
	r := newReplica(t, func(l *limits) { l.flushEvery, l.sweepBytes = 5*time.Millisecond, 1<<20 })
	r.applyTo(5000)
	image, err := r.Checkpoint(patient(t))
	check(t, err)
	t.Cleanup(image.Release)
	r.compact(4000)
	r.flush()
	return r, image
}

func (r *replica) hasRevision(index uint64) bool {
	v := r.Pin()
	defer v.Release()
	value, err := v.Get(historyBucket, revisionKey(index))
	check(r.t, err)
	return value != nil
}

func TestSweepWaitsForACheckpointToEnd(t *testing.T) {
	r, image := sendingReplica(t)
	r.applyTo(5100)
	r.flush()
	if !r.hasRevision(1) {
		t.Fatal("the file was swept under a checkpoint")
	}
	image.Release()
	waittest.Until(t, "the sweep goes on", func() bool { return !r.hasRevision(3999) })
}

func TestSweepThatIsAwaitedDoesNotWaitForACheckpoint(t *testing.T) {
	r, _ := sendingReplica(t)
	check(t, r.AwaitSwept(patient(t), 4000))
	if r.hasRevision(3999) {
		t.Fatal("a compacted revision is still there")
	}
}

func TestSweepThatIsOverdueDoesNotWaitForACheckpoint(t *testing.T) {
	r, _ := sendingReplica(t)
	r.applyTo(10_000)
	waittest.Until(t, "the sweep goes on", func() bool { return !r.hasRevision(3999) })
}
