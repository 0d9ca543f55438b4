package backend

import "context"

// Fits reports whether the overlay has room for so many bytes more. If not, it hurries the flusher.
func (h *Handle) Fits(bytes int64) bool {
	v := h.view.Load()
	if v.upper == noChanges || int64(v.upper.bytes)+bytes <= int64(v.generation.overlayLimit()) {
		return true
	}
	v.generation.urgent.Raise()
	return false
}

// AwaitSlack hurries the flusher until the overlay is under half full.
func (h *Handle) AwaitSlack(ctx context.Context) error {
	return h.await(ctx, func(g *generation) bool { return h.view.Load().upper.bytes < g.overlayLimit()/2 })
}
