package backend

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A disk can lose a write and leave an older page in its place. That page passes
// every check of a read, and only the digest of the whole file exposes it. So the
// file that Open finds is unchecked until all of it has been read.

// Checked reports whether the live file has passed its check. A snapshot passes
// before it is installed, so only the file that Open found can be unchecked.
//
// Nothing may be answered from an unchecked file. It has no Room for the applier,
// and its flusher writes nothing.
func (h *Handle) Checked() bool { return h.checked.Load() }

// AwaitChecked returns once the live file has passed its check.
func (h *Handle) AwaitChecked(ctx context.Context) error {
	if h.Checked() {
		return nil
	}
	return h.await(ctx, func(*generation) bool { return h.Checked() })
}

// check is the first work of the flusher of the file that Open found.
func (g *generation) check() {
	h, began := g.handle, time.Now()
	if err := vfs.Read(stepOpenCheck, func() error { return g.base.verify(g.life, pressing()) }); err != nil {
		if !g.ended() {
			h.fail(fmt.Errorf("check %s: %w", g.file.path, err))
		}
		return
	}
	h.opts.Logger.Info("checked the state file", "bytes", g.base.meta.size(), "duration", time.Since(began))
	h.mu.Lock()
	defer h.mu.Unlock()
	if !g.ended() {
		h.checked.Store(true)
		h.publish(g, h.view.Load().layers) // which makes room
		h.wake()
	}
}
