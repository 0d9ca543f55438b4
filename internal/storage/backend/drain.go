package backend

import (
	"context"

	"github.com/swapline/swapline/internal/storage/btree"
)

// Drain returns once the live file no longer counts as in use the index entries that
// flushed changes have replaced or deleted. On a full disk it gives up, with no error.
func (h *Handle) Drain(ctx context.Context) error {
	if buffered, err := h.hasBuffers(); err != nil || !buffered {
		return err
	}
	h.mu.Lock()
	asked := h.view.Load().generation
	asked.drainsAsked++
	wanted := asked.drainsAsked
	h.mu.Unlock()
	return h.await(ctx, func(g *generation) bool { return g != asked || g.drainsDone >= wanted })
}

func (h *Handle) hasBuffers() (bool, error) {
	b, err := h.pinFile()
	if err != nil {
		return false, err
	}
	defer b.release()
	for tree := range btree.Trees {
		if count, err := b.snapshot.Buffers(tree); err != nil || count > 0 {
			return count > 0, b.file.report(err)
		}
	}
	return false, nil
}

// tendDrain ends a drain that the cleaner has finished, and starts the next.
func (g *generation) tendDrain() {
	if g.file.engine.Draining() {
		return
	}
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.drainsDone != g.drainsBegun {
		g.drainsDone = g.drainsBegun
		h.wake()
	}
	if g.drainsBegun != g.drainsAsked {
		g.drainsBegun = g.drainsAsked
		g.file.engine.Drain()
		g.cleanSoon()
	}
}
