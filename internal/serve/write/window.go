package write

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"

	"github.com/swapline/swapline/internal/cluster/raftnode"
)

const (
	// windowBytes is about a tenth of a second of applying. A write costs the
	// applier as much as windowOverhead bytes more.
	windowBytes    = 16 << 20
	windowOverhead = 4 << 10
	// MaxBatchCost lets any two batches in together.
	MaxBatchCost = windowBytes / 2
	// windowPatience leaves a write that gets in over half of its time to commit.
	windowPatience = 3 * time.Second
)

// window bounds the writes that a leader has in its log but has not applied.
// Past that they wait outside the log, where they can still be refused for
// certain, and where no read or keep-alive has to wait for them.
type window struct {
	room *semaphore.Weighted
	// wanted is the cost of the writes that are inside or waiting.
	wanted atomic.Int64
}

func newWindow() *window { return &window{room: semaphore.NewWeighted(windowBytes)} }

// crowded reports whether a batch that came now might have to wait.
func (w *window) crowded() bool { return w.wanted.Load() > windowBytes/2 }

// enter waits for room for a batch that was opened at that time, for as long as
// leading lasts. A batch with a keep-alive in it does not wait.
func (w *window) enter(leading context.Context, writes []write, opened time.Time) (leave func(), err error) {
	var cost int64
	for _, each := range writes {
		cost += int64(each.size) + windowOverhead
	}
	cost = min(cost, MaxBatchCost)
	w.wanted.Add(cost)
	if !w.room.TryAcquire(cost) {
		if slices.ContainsFunc(writes, write.keepsLeases) {
			return func() { w.wanted.Add(-cost) }, nil
		}
		if err := awaitOutsideLog(leading, opened, func(ctx context.Context) bool { return w.room.Acquire(ctx, cost) == nil }); err != nil {
			w.wanted.Add(-cost)
			return nil, err
		}
	}
	return func() {
		w.wanted.Add(-cost)
		w.room.Release(cost)
	}, nil
}

// awaitOutsideLog gives await what is left of a batch's patience, and returns the refusal if it does not succeed.
func awaitOutsideLog(leading context.Context, opened time.Time, await func(context.Context) bool) error {
	ctx, cancel := context.WithDeadline(leading, opened.Add(windowPatience))
	defer cancel()
	switch {
	case await(ctx):
		return nil
	case leading.Err() != nil:
		return raftnode.ErrNotLeader
	}
	return rpctypes.ErrGRPCRequestTooManyRequests
}
