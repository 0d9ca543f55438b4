package backend

import (
	"context"
	"errors"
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
	floor  int64
	began  time.Time
	before int64 // the file's length then

	done chan struct{}
	err  error
}

// Defragment makes the live file as small as it can be, while reads and writes
// go on. Calls made during one defragmentation share the next. It goes on if ctx
// ends first.
func (h *Handle) Defragment(ctx context.Context) error {
	h.mu.Lock()
	v := h.view.Load()
	g, err := v.generation, h.err
	if g.queuedDefrag == nil {
		g.queuedDefrag = &defragmentation{done: make(chan struct{})}
	}
	d := g.queuedDefrag
	d.floor = v.mark.Floor
	h.mu.Unlock()
	if err != nil {
		return err
	}
	g.urgent.Raise()
	select {
	case <-d.done:
		return d.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tendDefragmentation ends a defragmentation that the cleaner has finished, and starts the next.
func (g *generation) tendDefragmentation() {
	h := g.handle
	if d := g.defrag; d != nil && !g.file.engine.Purging() {
		event := Event{Kind: Defragmented, Index: g.base.mark.Index, Bytes: g.base.usage.File, Build: time.Since(d.began)}
		h.history.add(event)
		h.metrics.defragSeconds.Observe(event.Build.Seconds())
		h.opts.Logger.Info("defragmented the state file", "index", event.Index, "bytes", event.Bytes, "bytes_before", d.before, "duration", event.Build)
		g.endDefragmentation(nil)
	}
	if g.defrag != nil {
		return
	}
	if g.defrag = g.takeQueuedDefrag(g.swept); g.defrag != nil {
		g.defrag.began, g.defrag.before = time.Now(), g.base.usage.File
		g.file.engine.Purge()
		g.cleaning.More, g.nextCleaning = true, time.Time{}
	}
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
