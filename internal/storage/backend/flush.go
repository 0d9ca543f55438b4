package backend

import "time"

// flush commits some steps of compaction, and the waiting changes if asked to.
func (g *generation) flush(withChanges bool) error {
	changes, mark, live := noChanges, g.base.header.Mark, true
	if withChanges {
		changes, mark, live = g.freeze()
	}
	if !live || (changes == noChanges && !g.sweeping && !g.spared) {
		return nil
	}
	removals, err := g.pacedSweep(changes, mark)
	if err != nil || g.ended() {
		return err
	}
	parts, err := g.base.split(removals, g.handle.limits.sweepLeaves)
	for i := 0; err == nil && i < len(parts) && !g.ended(); i++ {
		err = g.commit(mark, changes, parts[i])
		g.steps.End()
		g.steps.Begin()
		changes = noChanges
		if err == nil {
			g.rebase(i == len(parts)-1 && !g.sweeping && !g.spared)
		}
	}
	return err
}

func (g *generation) commit(mark Mark, changes, removals *overlay) error {
	if changes == noChanges && removals.bytes == 0 {
		return nil
	}
	began := time.Now()
	w, err := g.base.arrange(changes, removals, g.handle.limits.minSaved)
	if err != nil {
		return err
	}
	next, err := g.file.commit(stepFlushCommit, g.base, mark, &w)
	if err != nil {
		return err
	}
	g.handle.metrics.commitSeconds.Observe(time.Since(began).Seconds())
	g.mirror(mark, &w)
	g.base.release()
	g.base = next
	g.file.limitPins(next, g.handle.limits)
	return nil
}

// freeze moves the waiting changes to the view's lower layer, where they stay
// readable while they are written, and leaves the applier an empty upper one.
func (g *generation) freeze() (changes *overlay, mark Mark, live bool) {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.ended() {
		return nil, Mark{}, false
	}
	v := h.view.Load()
	if v.upper != noChanges {
		select {
		case <-g.urgent: // this flush is what was asked for
			if g.queuedDefrag != nil {
				g.urgent.Raise()
			}
		default:
		}
		g.flushesBegun++
		h.publish(g, layers{upper: noChanges, lower: v.upper, base: v.base, mark: v.mark})
	}
	return v.upper, v.mark, true
}

// rebase puts the file's last commit in place of the lower layer and the commit
// before. If a swap has come first, the result of this flush is of no interest:
// the snapshot holds everything that was in it.
func (g *generation) rebase(swept bool) {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.ended() {
		return
	}
	v := h.view.Load()
	if v.lower != noChanges && v.upper.bytes < h.limits.flushBytes/4 {
		g.replaying.Store(false)
	}
	h.publish(g, layers{upper: v.upper, lower: noChanges, base: g.base, mark: v.mark})
	g.flushesDone = g.flushesBegun
	if swept {
		g.swept = g.base.header.Mark.Floor
	}
	h.wake()
}
