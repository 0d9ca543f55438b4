package write

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

const (
	// windowBytes is about a tenth of a second of applying. A write costs the
	// applier as much as windowOverhead bytes more.
	windowBytes    = 16 << 20
	windowOverhead = 4 << 10
	// MaxBatchCost lets any two batches in together, unless one is a long command.
	MaxBatchCost = windowBytes / 2
	// windowPatience leaves a write that gets in over half of its time to commit.
	windowPatience = 3 * time.Second
)

// LongCommands tells of this replica's applier.
type LongCommands interface {
	// LastLong returns when it was last applying a long command.
	LastLong() time.Time
	// InLong reports whether it is applying one now, and AwaitLong waits for that one.
	InLong() bool
	AwaitLong(ctx context.Context) error
	Applied() uint64
	Await(ctx context.Context, index uint64) error
}

// window bounds the writes that a leader has in its log but has not applied.
// Past that they wait outside the log, where they can still be refused for
// certain, and where no read or keep-alive has to wait for them.
//
// Reads and keep-alives can pass one long command, but not all that might follow
// it. So a write that looks long takes the whole window, and one that proves long shuts it.
type window struct {
	room    *semaphore.Weighted
	applier LongCommands
}

func newWindow(applier LongCommands) *window {
	return &window{room: semaphore.NewWeighted(windowBytes), applier: applier}
}

// nextPiece returns how many of the writes enter the window together, and their cost.
func nextPiece(writes []write, workOf func(state.Command) int64) (count int, cost int64) {
	var work int64
	for _, w := range writes {
		if w.wide() {
			more := workOf(w.command)
			if count == 0 && more > state.LongWork {
				return 1, windowBytes
			}
			if work += more; work > state.LongWork {
				break
			}
			cost += more * MaxBatchCost / state.LongWork
		}
		count, cost = count+1, cost+int64(w.size)+windowOverhead
	}
	return count, min(cost, MaxBatchCost)
}

// tryEnter takes room if that needs no wait.
func (w *window) tryEnter(cost int64) bool { return !w.applier.InLong() && w.room.TryAcquire(cost) }

// enter waits for room for a batch that was opened at that time, for as long as leading lasts.
func (w *window) enter(leading context.Context, cost int64, opened time.Time) error {
	return w.awaitOutsideLog(leading, opened, func(ctx context.Context) bool {
		if w.room.Acquire(ctx, cost) != nil {
			return false
		}
		if w.applier.AwaitLong(ctx) != nil || leading.Err() != nil {
			w.leave(cost)
			return false
		}
		return true
	})
}

func (w *window) leave(cost int64) { w.room.Release(cost) }

// awaitOutsideLog gives await what is left of a batch's patience, and returns the refusal if it does not succeed.
func (w *window) awaitOutsideLog(leading context.Context, opened time.Time, await func(context.Context) bool) error {
	ctx, cancel := withLimit(leading, opened, windowPatience, w.applier.LastLong)
	defer cancel()
	switch {
	case await(ctx):
		return nil
	case leading.Err() != nil:
		return raftnode.ErrNotLeader
	}
	return rpctypes.ErrGRPCRequestTooManyRequests
}
