package read

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// file is the replica's own state, and the ways of waiting for it.
type file struct {
	store   *store.Store
	verdict func() *health.Verdict
	// held is nil unless the file is partial.
	held schema.SpanSet
	// missed is the last index that the applier did not reach in time.
	missed atomic.Uint64
}

func (f *file) pin() *backend.View { return f.store.Backend.Pin() }

func (f *file) mark() backend.Mark {
	view := f.pin()
	defer view.Release()
	return view.Mark()
}

// lacks reports whether a request reaches outside a partial file.
func (f *file) lacks(req proto.Message) bool { return f.held != nil && !state.Within(f.held, req) }

// lacksKeys is lacks for a KeyRead.
func (f *file) lacksKeys(read KeyRead) bool {
	if f.held == nil {
		return false
	}
	_, req := read.Request()
	return f.lacks(req)
}

// answers reports whether every view pinned from now on may answer a round's reads.
func (f *file) answers(round Round) bool { return !round.outside && f.holds(round.Index) }

// cold reports whether a lookup would probably wait for the disk.
func (f *file) cold() bool { return f.store.Backend.DiskBound() }

// holds reports whether every view pinned from now on may answer at index.
func (f *file) holds(index uint64) bool {
	return f.store.Applier.Applied() >= index && f.verdict().TrustsFile()
}

// await reports whether the file holds index within limit.
func (f *file) await(ctx context.Context, index uint64, limit time.Duration) bool {
	if f.holds(index) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return f.store.Applier.Await(ctx, index) == nil && f.verdict().TrustsFile()
}

// mayListMembers reports whether the membership as of index may be reported within limit.
func (f *file) mayListMembers(ctx context.Context, index uint64, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return f.store.AwaitMarker(ctx, index) == nil
}

// lagging reports whether a wait has failed, and what it waited for is still ahead.
func (f *file) lagging() bool { return !f.holds(f.missed.Load()) }

// reach is await, but does not wait for a file that is lagging.
func (f *file) reach(ctx context.Context, index uint64, limit time.Duration) bool {
	if f.lagging() {
		return f.holds(index)
	}
	reached := f.await(ctx, index, limit)
	if !reached {
		f.missed.Store(index)
	}
	return reached
}
