package backend

// Flushed returns a view of the same file that is at least as new and has no overlays, so
// that a long read can let go of v's. It returns nil if v has none, or if the file lacks some of their changes.
func (v *View) Flushed() *View {
	if v.overlayBytes() == 0 {
		return nil
	}
	now := v.generation.handle.Pin()
	defer now.Release()
	if now.generation != v.generation || now.expired() || now.base.mark.Index < v.mark.Index {
		return nil
	}
	return newView(v.generation, layers{upper: noChanges, lower: noChanges, base: now.base, mark: now.base.mark})
}

func (l *layers) overlayBytes() int64 { return int64(l.upper.bytes + l.lower.bytes) }
