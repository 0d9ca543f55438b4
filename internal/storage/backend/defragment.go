package backend

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"
)

// ErrSuperseded ends a defragmentation that a snapshot overtook.
var ErrSuperseded = errors.New("the file was replaced by a snapshot during defragmentation")

// A defragmentation has the cleaner remove all garbage from a generation's file,
// and cut the file short. The flusher takes its steps between flushes, so there
// is no second file, and no lock for a swap to wait for.
type defragmentation struct {
	// floor is the compaction floor when it was asked for. It waits for the sweep
	// to get there, or compacted values would stay.
	floor int64
	// whole is unset if it only has to erase what was held back from an earlier one.
	whole bool
	// settlesErasure is set if the flusher has begun it by itself, for an [erasure].
	settlesErasure bool

	began  time.Time
	before int64 // the file's length then

	done chan struct{}
	err  error
	// heldBack says that old pins kept some of what it removed.
	heldBack bool
}

// Defragment makes the live file as small as it can be, while reads and writes
// go on. Calls made during one defragmentation share the next. It goes on if ctx
// ends first. It waits for the pins of inspections. What other pins hold is erased once they have ended.
func (h *Handle) Defragment(ctx context.Context) error {
	g := h.view.Load().generation
	heldBack, err := g.defragment(ctx, true)
	if err != nil || !heldBack {
		return err
	}
	if err := h.awaitInspections(ctx); err != nil {
		return err
	}
	_, err = g.defragment(ctx, false)
	return err
}

func (g *generation) defragment(ctx context.Context, whole bool) (heldBack bool, err error) {
	d, err := g.queueDefragmentation(whole)
	if err != nil {
		return false, err
	}
	g.urgent.Raise()
	select {
	case <-d.done:
		return d.heldBack, d.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (g *generation) queueDefragmentation(whole bool) (*defragmentation, error) {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.err != nil:
		return nil, h.err
	case g.ended():
		return nil, ErrSuperseded
	case g.queuedDefrag == nil:
		g.queuedDefrag = &defragmentation{done: make(chan struct{})}
	}
	d := g.queuedDefrag
	if whole {
		d.whole, d.floor = true, h.view.Load().mark.Floor
	}
	return d, nil
}

// BeginInspection says that the replica holds a pin for a check of its own, until it calls end. An
// operator cannot know of such a pin, so a defragmentation waits for it rather than leave what it holds.
func (h *Handle) BeginInspection() (end func()) {
	ended := make(chan struct{})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.inspections[ended] = struct{}{}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.inspections, ended)
		close(ended)
	}
}

// awaitInspections waits for those that have begun by now.
func (h *Handle) awaitInspections(ctx context.Context) error {
	h.mu.Lock()
	begun := maps.Clone(h.inspections)
	h.mu.Unlock()
	for ended := range begun {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// tendDefragmentation ends a defragmentation that the cleaner has finished, and starts the next.
func (g *generation) tendDefragmentation() {
	if d := g.defrag; d != nil && !g.file.engine.Purging() {
		if d.heldBack = g.base.usage.Pinned > 0; d.whole {
			g.recordDefragmentation(d)
		}
		g.endDefragmentation(g.noteErasure(d))
	}
	if g.defrag != nil {
		return
	}
	g.defrag = g.takeQueuedDefrag(g.swept)
	if g.defrag == nil {
		g.defrag = g.dueErasure()
	}
	if g.defrag != nil {
		g.defrag.began, g.defrag.before = time.Now(), g.base.usage.File
		if g.defrag.whole {
			g.file.engine.Purge()
		} else {
			g.file.engine.PurgeHoles()
		}
		g.cleanSoon()
	}
}

func (g *generation) recordDefragmentation(d *defragmentation) {
	h := g.handle
	event := Event{Kind: Defragmented, Index: g.base.mark.Index, Bytes: g.base.usage.File, Build: time.Since(d.began)}
	h.history.add(event)
	h.metrics.defragSeconds.Observe(event.Build.Seconds())
	h.opts.Logger.Info("defragmented the storage file", "index", event.Index, "bytes", event.Bytes,
		"bytes_before", d.before, "duration", event.Build)
}

// takeQueuedDefrag returns the queued defragmentation, if any, unless it waits
// for a floor above swept.
func (g *generation) takeQueuedDefrag(swept int64) (d *defragmentation) {
	g.handle.mu.Lock()
	defer g.handle.mu.Unlock()
	if g.queuedDefrag != nil && g.queuedDefrag.floor <= swept {
		d, g.queuedDefrag = g.queuedDefrag, nil
	}
	return d
}

// endDefragmentation answers the callers of the running defragmentation, if there is one.
func (g *generation) endDefragmentation(err error) {
	if d := g.defrag; d != nil {
		if err != nil {
			g.handle.opts.Logger.Warn("gave up a defragmentation", "error", err)
		}
		g.defrag, d.err = nil, err
		close(d.done)
	}
}

// abandonDefragmentations ends the running and the queued one, as the flusher stops.
func (g *generation) abandonDefragmentations() {
	err := g.handle.stopped()
	if err == nil {
		err = ErrSuperseded
	}
	g.endDefragmentation(err)
	g.defrag = g.takeQueuedDefrag(math.MaxInt64)
	g.endDefragmentation(err)
}
