package backend

import (
	"context"
	"testing"
)

// spillTo applies entries in a batch that spills three times, and leaves it open.
func (r *replica) spillTo(ctx context.Context, last uint64) *Batch {
	b := r.BeginLarge(ctx)
	first := b.Mark().Index
	for part := range uint64(3) {
		applyEntries(b, first+(last-first)*(part+1)/4)
		check(r.t, b.Spill())
		check(r.t, stateError(b))
	}
	applyEntries(b, last)
	return b
}

func TestSpilledBatchIsUnseenUntilItsCommitAndThenDurable(t *testing.T) {
	r := newReplica(t)
	r.applyTo(100)
	b := r.spillTo(patient(t), 900)
	r.expect(100)
	r.afterCrash().expect(100)
	donated := newReplica(t)
	donated.install(donated.stage(r.image()))
	donated.expect(100)

	check(t, b.Commit())
	r.expect(900)
	r.afterCrash().expect(900)
	r.applyTo(1000)
	r.flush()
	r.afterCrash().expect(1000)
}

func TestSwapAndCloseDropASpilledBatch(t *testing.T) {
	r := newReplica(t)
	r.applyTo(100)
	r.spillTo(patient(t), 900)
	r.restart()
	r.expect(100)

	ctx, cancel := context.WithCancel(t.Context())
	b := r.spillTo(ctx, 900)
	cancel()
	expectError(t, "Spill", b.Spill(), context.Canceled)
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	check(t, r.spillTo(patient(t), 1400).Commit())
	r.expect(1400)
	r.awaitOneFile()
}

// A file that is lent takes no flush, so Close could not end a lag that the loan had found.
func TestCloseDropsABatchThatSpilledWhileTheFileLagged(t *testing.T) {
	r := laggingReplica(t, func() error { return nil })
	r.applyTo(2000)
	r.spillTo(patient(t), 2900)
	check(t, r.Close())
	r.afterCrash().expect(2000)
}
