package backend

import (
	"context"
	"errors"
	"math"
	"time"
)

// ErrSuperseded ends a defragmentation that a snapshot overtook.
var ErrSuperseded = errors.New("the file was replaced by a snapshot during defragmentation")

// A defragmentation builds a compact copy of a generation's file. The flusher
// copies a piece between two flushes, and repeats each flush on the part that
// is copied already. So the copy is exactly the file when the last piece is in,
// no commit stays pinned, and there is no lock for a swap to wait for.
type defragmentation struct {
	// floor is the compaction floor when it was asked for. The copy waits for the
	// sweep to get there, or compacted values would stay in its free pages.
	floor int64
	began time.Time
	draft
	// grown is what flushes have put ahead of the copy since its last piece. The
	// next is larger by that much, so that no rate of writes can outrun it.
	grown int

	done chan struct{}
	err  error
}

// Defragment replaces the live file with a compact copy, while reads and writes
// go on. Calls made during one defragmentation share the next. If it fails, the
// live file is as it was. It goes on if ctx ends first.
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

// Fragmented reports whether defragmentation is worth its cost: more than half
// of the file is free, beyond a reserve.
//
// The reserve is what a file needs to take writes during a snapshot send
// without growing. Removing it would only have the next send put it back.
// Pages that an old pin holds do not count: a copy would not free them.
func (h *Handle) Fragmented() bool {
	b := h.view.Load().base
	return b.meta.size()-b.inUse-b.held > b.inUse+freeReserve
}

const freeReserve = 256 << 20

// stepDefragmentation starts a queued defragmentation or copies one piece.
func (g *generation) stepDefragmentation() {
	var err error
	if g.defrag == nil {
		if g.defrag = g.takeQueuedDefrag(g.swept); g.defrag == nil {
			return
		}
		err = g.beginCopy()
	}
	if err == nil {
		err = g.defrag.extend(g.base, g.handle.limits.copyBytes+g.defrag.grown)
		g.defrag.grown = 0
	}
	if err != nil {
		g.endDefragmentation(err)
	} else if g.defrag.copied.atEnd() {
		g.endDefragmentation(g.switchToCopy())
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

func (g *generation) beginCopy() error {
	h := g.handle
	g.defrag.began = time.Now()
	if err := h.checkRoom(g.base.inUse); err != nil {
		return err
	}
	path := h.temporaryPath()
	f, blank, err := createFile(stepDefragCreate, path, h.mapSize())
	if err != nil {
		h.remove(path)
		return err
	}
	h.track(f)
	g.defrag.copy = blank
	g.defrag.setSyncing(false)
	return nil
}

// mirror repeats a flush on the copied part of a running defragmentation.
func (g *generation) mirror(mark Mark, flushed *writes) {
	d := g.defrag
	if d == nil {
		return
	}
	behind := new(writes)
	for b, changes := range flushed {
		for _, c := range changes {
			if d.copied.passed(Bucket(b), c.key) {
				behind[b] = append(behind[b], c)
			} else if c.value != nil {
				d.grown += len(c.key) + len(c.value) + entryOverhead
			}
		}
	}
	if !behind.empty() {
		if err := d.advance(d.copy.file.commit(stepDefragWrite, d.copy, mark, behind)); err != nil {
			g.endDefragmentation(err)
		}
	}
}

// switchToCopy commits and publishes the finished copy. A snapshot that commits
// first stops it; one that commits later gets a higher number, and wins both
// on disk and in memory.
func (g *generation) switchToCopy() error {
	h, d := g.handle, g.defrag
	if d.copy.header != g.base.header {
		err := errWrongDigest
		g.file.report(&err)
		return err
	}
	if err := d.finish(); err != nil {
		return err
	}
	number, ok := g.numberForCopy()
	if !ok {
		return ErrSuperseded
	}
	if err := h.commitAs(d.copy.file, number, stepDefragRename, stepDefragSyncDir); err != nil {
		return err
	}
	event := Event{Kind: Defragmented, Index: d.copy.header.Mark.Index, Bytes: d.copy.meta.size(), Build: time.Since(d.began)}
	began := time.Now()
	if !g.publishCopy() {
		return ErrSuperseded
	}
	event.Publish = time.Since(began)
	h.history.add(event)
	h.metrics.defragSeconds.Observe(event.Build.Seconds())
	h.opts.Logger.Info("defragmented the state file", "index", event.Index,
		"bytes", event.Bytes, "bytes_before", g.base.meta.size(), "duration", event.Build)
	return nil
}

func (g *generation) numberForCopy() (uint64, bool) {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.ended() || h.installs > 0 || h.err != nil {
		return 0, false
	}
	h.lastNumber++
	return h.lastNumber, true
}

func (g *generation) publishCopy() bool {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.ended() {
		return false
	}
	v := h.view.Load()
	next := h.startGeneration(g.defrag.copy, v.upper, v.mark)
	next.progress, next.queuedDefrag = g.progress, g.queuedDefrag
	g.defrag.copy, g.queuedDefrag = nil, nil
	return true
}

// endDefragmentation answers the callers and drops a copy that is not live.
func (g *generation) endDefragmentation(err error) {
	h, d := g.handle, g.defrag
	g.defrag = nil
	if err != nil {
		h.opts.Logger.Warn("gave up a defragmentation", "error", err)
	}
	if d.copy != nil {
		_ = d.awaitWriteBack() // only its descriptor matters now
		d.copy.release()
		h.workers.Go(func() { h.discard(d.copy.file) })
	}
	d.err = err
	close(d.done)
	g.urgent.Raise() // another may be queued
}

// abandonDefragmentations ends the running and the queued one, as the flusher stops.
func (g *generation) abandonDefragmentations() {
	err := g.handle.stopped()
	if err == nil {
		err = ErrSuperseded
	}
	if g.defrag != nil {
		g.endDefragmentation(err)
	}
	if g.defrag = g.takeQueuedDefrag(math.MaxInt64); g.defrag != nil {
		g.endDefragmentation(err)
	}
}
