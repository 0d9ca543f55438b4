package backend

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// A generation is one file's time as the live file, and the flusher that
// writes it. The flusher never touches the state of another generation, and
// nobody but Close waits for it to end.
type generation struct {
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

	steps wait.Steps // of the flusher

	// Under Handle.mu.
	progress
	queuedDefrag *defragmentation

	// The flusher's own.
	sweepState
	base       *base // the file's last commit
	defrag     *defragmentation
	scrubDue   <-chan time.Time
	flushDue   <-chan time.Time // nil while no flush is planned
	lastIndex  uint64           // the published index, at the last rest
	lastChange time.Time        // when that was last found to have moved
}

// progress is what a defragmented file inherits from the one that it replaces.
type progress struct {
	lineage                   uint64 // counts installs
	flushesBegun, flushesDone uint64
	swept                     int64 // the floor that compaction has finished
}

// startGeneration makes first's file the live one, with the given changes on
// top, and ends the generation before it. It takes over the caller's reference
// to first. The caller holds h.mu.
func (h *Handle) startGeneration(first *base, changes *overlay, mark Mark) *generation {
	g := &generation{
		handle: h, file: first.file, base: first,
		sweepState: sweepState{sweeping: true, spared: true, writes: rate{count: mark.Revision}},
		dirty:      wait.NewSignal(), urgent: wait.NewSignal(),
	}
	g.drawNextFlush()
	g.life, g.end = context.WithCancel(h.life)
	g.file.onFailure = func(err error) {
		if !g.ended() { // damage to a retired file harms only its readers
			h.fail(err)
		}
	}
	if old := h.view.Load(); old != nil {
		old.generation.end()
		h.checked.Store(true)
	} else {
		g.unswept = math.MaxInt64 / 2 // unknown, so overdue: or restarts could put the sweep off for ever
	}
	h.publish(g, layers{upper: changes, lower: noChanges, base: first, mark: mark})
	h.wake()
	h.workers.Go(g.run)
	return g
}

// ended reports whether the generation has been replaced or closed. The answer
// cannot change from false to true, other than by Close, while h.mu is held.
func (g *generation) ended() bool { return g.life.Err() != nil }

// run is the flusher. It ends by closing the file, or by retiring it.
func (g *generation) run() {
	h := g.handle
	if !h.Checked() {
		g.check()
	}
	g.scrubDue = time.After(h.limits.scrubEvery)
	for withChanges := true; !g.ended() && h.stopped() == nil; {
		began := time.Now()
		g.steps.Begin()
		err := g.flush(withChanges)
		g.steps.End()
		if err != nil {
			if g.file.report(&err); !g.ended() {
				h.fail(err)
			}
			break
		}
		g.steps.Begin()
		g.stepDefragmentation()
		g.steps.End()
		withChanges = g.rest(time.Since(began))
	}
	g.abandonDefragmentations()
	<-g.life.Done()
	index := g.base.header.Mark.Index
	g.base.release()
	if h.view.Load().generation != g {
		h.retire(g.file, index)
	} else if err := h.closeFile(g.file); err != nil {
		h.opts.Logger.Warn("could not close the state file", "error", err)
	}
}

// FlusherProgress tells how far the live file's flusher is.
func (h *Handle) FlusherProgress() wait.Progress { return h.view.Load().generation.steps.Progress() }
