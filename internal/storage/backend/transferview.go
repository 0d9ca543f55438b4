package backend

import (
	"context"
	"time"
)

// PinForTransfer flushes, and returns a view that is at least as new as the published one was. It has no overlays, and
// lasts as a transfer's [Checkpoint] does: for as long as NoteProgress is called. The caller must Release it.
func (h *Handle) PinForTransfer(ctx context.Context) (*View, error) {
	if err := h.Store(ctx); err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return nil, h.err
	}
	now := h.view.Load()
	v := newView(now.generation, layers{upper: noChanges, lower: noChanges, base: now.base, mark: now.base.mark})
	v.transfer = true
	v.base.checkpoints.Add(1)
	v.base.transfers.Add(1)
	return v, nil
}

// NoteProgress says that another piece has been read from a transfer's view.
func (v *View) NoteProgress() { v.base.lastCopied.Store(new(time.Now())) }
