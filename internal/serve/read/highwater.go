package read

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/storage/backend"
)

// highWater is the newest state that the replica has shown any client. The file
// can be older, since peers commit its writes, and answer its reads and lend it
// events while it lags. Each part is raised before the reply that shows it leaves.
//
// All of it is committed, so any read index that is asked for later covers it.
// That is why a call may be made linearizable without knowing where the high-water mark is.
type highWater struct {
	// found is set by the first read index that the file reaches in time. That
	// index covers whatever the replica had shown before its start.
	found atomic.Bool
	// index covers what moves no revision, such as a change of permissions.
	index atomic.Uint64
	// revision covers what comes without an index, such as an event.
	revision atomic.Int64
}

func (p *highWater) showIndex(index uint64) {
	for known := p.index.Load(); known < index && !p.index.CompareAndSwap(known, index); {
		known = p.index.Load()
	}
}

// ShowRevision must be called before a client is told of a revision.
func (r *Reader) ShowRevision(revision int64) {
	p := &r.highWater
	for known := p.revision.Load(); known < revision && !p.revision.CompareAndSwap(known, revision); {
		known = p.revision.Load()
	}
}

// ShowIndex must be called before a client is told of the state at index, as by the reply to a write.
// It gives the applier a moment, so that the file seldom falls behind the high-water mark.
func (r *Reader) ShowIndex(index uint64) {
	r.file.reach(r.life, index, applyLimit)
	r.highWater.showIndex(index)
}

// Reaches reports whether the file is sound, and has applied index within limit.
func (r *Reader) Reaches(ctx context.Context, index uint64, limit time.Duration) bool {
	return r.file.await(ctx, index, limit)
}

// Revision returns the newest revision that this replica holds or has shown.
func (r *Reader) Revision() int64 { return max(r.highWater.revision.Load(), r.file.mark().Revision) }

// Index returns the newest log index that this replica holds or has shown.
func (r *Reader) Index() uint64 { return max(r.highWater.index.Load(), r.file.mark().Index) }

// CaughtUp reports whether the file has been up to date at some time since the start, and is still sound.
func (r *Reader) CaughtUp() bool { return r.highWater.found.Load() && r.file.verdict().TrustsFile() }

// holdsHighWater reports whether every view pinned from now on may decide a call that has already arrived.
func (r *Reader) holdsHighWater() bool {
	view, holds := r.pinHighWater()
	view.Release()
	return holds
}

// pinHighWater pins a view, and reports whether it may decide a call that has already arrived.
func (r *Reader) pinHighWater() (view *backend.View, holds bool) {
	// The high-water mark is read first, since replies from newer views keep raising it.
	index, revision, found := r.highWater.index.Load(), r.highWater.revision.Load(), r.CaughtUp()
	view = r.file.pin()
	return view, found && view.Mark().Index >= index && view.Mark().Revision >= revision && r.file.verdict().TrustsFile()
}

// Current returns nil if this replica's own file could answer a read now. It
// waits for that no longer than a read of one key does.
func (r *Reader) Current(consistency Consistency) error {
	if consistency == Serializable && r.holdsHighWater() && !r.file.store.Receiver.Progress().Active {
		return nil
	}
	round := r.AwaitRound(batch.Prompt)
	switch {
	case round.Err != nil:
		return round.Err
	case round.Here, r.CaughtUp() && r.file.await(r.life, round.Index, round.left()):
		return nil
	}
	return ErrBehind
}
