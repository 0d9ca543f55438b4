package backend

import (
	"slices"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
)

// flush stores the waiting changes, some steps of compaction, and whatever the
// cleaner has done. It returns the bytes of the changes, and of the pages that they have replaced.
func (g *generation) flush() (flushed int, err error) {
	g.flushDue = nil
	g.drawNextFlush()
	frozen := time.Now()
	changes, mark, live := g.freeze()
	if !live {
		return 0, nil
	}
	removals, err := g.sweep(changes, mark)
	if err != nil || g.ended() {
		return 0, err
	}
	if changes != noChanges || removals.size() > 0 || g.cleaning.Commit || g.base.isDraft() {
		began, batch := time.Now(), batchOf(mark, changes)
		removals.addTo(batch)
		if err := g.upgrade(removals); err != nil {
			return 0, err
		}
		g.allowLag()
		if err := g.file.commitIf(&g.base, batch, g.awaitDisk); err != nil {
			return 0, err
		}
		if changes != noChanges {
			flushed = changes.bytes + int(g.file.engine.PageBytes())
		}
		g.growth.follow(g.handle.limits, flushReport{frozen, changes.bytes, g.file.engine.PageBytes(), g.replaying.Load()})
		g.handle.metrics.commitSeconds.Observe(time.Since(began).Seconds())
		if !g.base.isDraft() { // or the room that the last commit holds would be blamed on a reader
			g.file.limitPins(g.base, g.handle.limits)
		}
		g.cleaning.More, g.cleaning.Commit = true, false
	}
	g.rebase()
	return flushed, nil
}

// upgrade gives the next commit the newest format, if the state that it will hold allows that.
func (g *generation) upgrade(next Reader) error {
	mayUpgrade := g.handle.opts.MayUpgrade
	if mayUpgrade == nil || g.base.snapshot.Format() == btree.NewestFormat {
		return nil
	}
	allowed, err := mayUpgrade(next)
	if allowed && err == nil {
		g.file.engine.Upgrade()
	}
	return err
}

// batchOf returns an overlay's changes.
func batchOf(mark Mark, changes *overlay) *btree.Batch {
	batch := &btree.Batch{Label: mark.label(), Records: slices.Clip(changes.records)}
	batch.Unbuffered[Settings] = true // it holds a secret, which no backup may show once it has been replaced
	for b := range Bucket(buckets) {
		if b != Records {
			batch.Trees[b] = make([]btree.Change, 0, changes.len(b))
		}
		for c := range changes.all(b) {
			addChange(batch, b, c)
		}
	}
	return batch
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
	select {
	case <-g.urgent: // this flush is what was asked for
	default:
	}
	v := h.view.Load()
	if v.upper != noChanges {
		g.flushesBegun++
		g.frozenIndex = v.mark.Index
		h.publish(g, layers{upper: noChanges, lower: v.upper, base: v.base, mark: v.mark})
	}
	return v.upper, v.mark, true
}

// rebase puts the file's last commit in place of the lower layer and the commit
// before. If a swap has come first, the result of this flush is of no interest:
// the snapshot holds everything that was in it.
func (g *generation) rebase() {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.ended() {
		return
	}
	v := h.view.Load()
	if v.lower != noChanges && v.upper.bytes < g.flushBytes()/4 {
		g.replaying.Store(false)
	}
	h.publish(g, layers{upper: v.upper, lower: noChanges, base: g.base, mark: v.mark})
	if !g.base.isDraft() && g.flushesCommitted != g.flushesBegun {
		g.flushesCommitted = g.flushesBegun
		h.wake()
	}
	if g.flushesDone != g.flushesBegun || !g.sweeping && g.swept != g.base.mark.Floor {
		h.wake()
	}
	if g.flushesDone = g.flushesBegun; !g.sweeping {
		g.swept = g.base.mark.Floor
	}
}
