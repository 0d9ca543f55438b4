package backend

// Compaction shares the flusher with new writes, and garbage that waits costs
// only space. So the sweep gives way to writes that are piling up, as they do in
// a replay after a swap. It also waits while a Checkpoint pins the file: no page
// that it freed could be reused, and each that it rewrote would grow the file.

// unsweptShare bounds the wait: a quarter of the bytes in use may be written
// before the sweep must finish.
const unsweptShare = 4

// sweepInTurn returns the removals that go with a flush of changes.
func (g *generation) sweepInTurn(changes *overlay, mark Mark) (*overlay, error) {
	h := g.handle
	g.unswept += int64(changes.bytes)
	overdue := g.unswept >= min(g.base.inUse/unsweptShare, h.opts.Quota-g.base.inUse)
	pressed := changes.bytes >= h.limits.flushBytes*3/2 || g.replaying.Load() && changes != noChanges || g.file.checkpointed()
	if g.postponed = pressed && !overdue && !g.sweepAwaited(); g.postponed {
		g.sweeping = true
		return noChanges, nil
	}
	budget := h.limits.sweepBytes
	if overdue { // more than was written, so that removal keeps up at any rate of writes
		budget += changes.len() * entryOverhead
	}
	removals, err := g.sweep(changes, mark, budget)
	if !g.sweeping {
		g.unswept = 0
	}
	return removals, err
}
