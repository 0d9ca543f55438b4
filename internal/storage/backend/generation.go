package backend

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/wait"
)

// A generation is one file's time as the live file, and the flusher that
// writes it. The flusher never touches the state of another generation, and
// nobody but Close waits for it to end.
type generation struct {
	memo  memo  // the applier's
	notes notes // likewise

	handle *Handle
	file   *file

	life   context.Context // ends when the generation is replaced, or at Close
	end    context.CancelFunc
	dirty  wait.Signal // changes are waiting
	urgent wait.Signal // someone is waiting for the flusher
	// replaying is set by Install, until the flusher has got ahead of the applier.
	replaying atomic.Bool
	// flushPercent scales the limits that start the next flush.
	flushPercent atomic.Int64
	growth       growth

	steps wait.Steps // of the flusher

	// Under Handle.mu.
	flushesBegun, flushesDone            uint64
	flushesCommitted, flushesAwaited     uint64 // the last that is durable, and the last that Flush waits for
	frozenIndex                          uint64 // the applied index of the last flush that has begun
	swept                                int64  // the floor that compaction has finished
	drainsAsked, drainsBegun, drainsDone uint64
	queuedDefrag                         *defragmentation
	loan                                 *loan // asked for by the applier, and not yet begun

	// The flusher's own.
	base         *base // the file's last commit or draft
	sweeping     bool  // compaction has more to remove
	cleaning     btree.Cleaning
	nextCleaning time.Time
	owedCleaning int64 // garbage that has to go for the cleaner to keep up with the flushes
	mayLag       bool
	leeway       leeway
	merging      *merging // nil unless a step of the cleaner is under way
	defrag       *defragmentation
	erasure      erasure
	flushDue     <-chan time.Time // nil while no flush is planned
	lastIndex    uint64           // the published index, at the last pause
	lastChange   time.Time        // when that was last found to have moved
}

// startGeneration makes first's file the live one, and ends the generation before
// it. It takes over the caller's reference to first. The caller holds h.mu.
func (h *Handle) startGeneration(first *base) *generation {
	g := &generation{
		handle: h, file: first.file, base: first, cleaning: btree.Cleaning{More: true},
		dirty: wait.NewSignal(), urgent: wait.NewSignal(), leeway: inheritedLeeway(first.usage, time.Now()),
	}
	g.drawNextFlush()
	if h.opts.PretendHeavy {
		g.file.engine.PretendHeavy()
	}
	g.life, g.end = context.WithCancel(h.life)
	g.file.onFailure = func(err error) {
		if !g.ended() { // damage to a retired file harms only its readers
			h.fail(fmt.Errorf("%s: %w", g.file.path, err))
		}
	}
	g.file.device.pressed = func() bool { return h.view.Load().upper.bytes > g.flushBytes() && !g.ended() }
	if old := h.view.Load(); old != nil {
		old.generation.end()
		g.growth.added.Store(old.generation.growth.added.Load())
	}
	h.publish(g, layers{upper: noChanges, lower: noChanges, base: first, mark: first.mark})
	h.wake()
	h.workers.Go(g.run)
	h.workers.Go(g.scrub)
	return g
}

// ended reports whether the generation has been replaced or closed. The answer
// cannot change from false to true, other than by Close, while h.mu is held.
func (g *generation) ended() bool { return g.life.Err() != nil }

// run is the flusher. It ends by closing the file, or by retiring it.
func (g *generation) run() {
	h := g.handle
	g.recallErasure()
	for flush := true; !g.ended() && h.stopped() == nil; {
		began := time.Now()
		if g.file.report(g.work(flush)) != nil {
			break
		}
		worked := time.Since(began)
		g.lend()
		flush = g.rest(worked)
	}
	g.file.device.backlog.abandon()
	g.abandonDefragmentations()
	if g.merging != nil {
		<-g.merging.copied
	}
	<-g.life.Done()
	last := g.base
	last.release()
	if h.view.Load().generation != g {
		h.retire(g.file, last.mark.Index, last.usage.File)
	} else if err := h.closeFile(g.file); err != nil {
		h.opts.Logger.Warn("could not close the storage file", "error", err)
	}
}

// work is one round of the flusher: perhaps a flush, and then any cleaning that is due.
func (g *generation) work(flush bool) (err error) {
	g.steps.Begin()
	defer g.steps.End()
	flushed := 0
	if flush {
		if flushed, err = g.flush(); err != nil {
			return err
		}
	}
	if err := g.clean(flushed); err != nil || g.ended() || g.base.isDraft() {
		return err
	}
	g.tendDefragmentation()
	g.tendDrain()
	return nil
}

// FlusherProgress tells how far the live file's flusher is.
func (h *Handle) FlusherProgress() wait.Progress { return h.view.Load().generation.steps.Progress() }
