package backend

import (
	"bytes"
	"time"
)

// flush commits the waiting changes, and some steps of compaction with them.
func (g *generation) flush() error {
	changes, mark, live := g.freeze()
	if !live || (changes == noChanges && !g.sweeping) {
		return nil
	}
	if changes != noChanges {
		g.lastChange = time.Now()
	}
	removals, err := g.sweep(changes, mark)
	if err != nil || g.ended() {
		return err
	}
	if changes != noChanges || removals.bytes > 0 {
		began := time.Now()
		next, err := g.file.commit(stepFlushCommit, g.base, mark, changes, removals)
		if err != nil {
			return err
		}
		g.handle.metrics.commitSeconds.Observe(time.Since(began).Seconds())
		g.base.release()
		g.base = next
	}
	g.rebase()
	g.file.limitPins(g.base, g.handle.limits)
	g.mirror(mark, changes, removals)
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
				signal(g.urgent)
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
func (g *generation) rebase() {
	h := g.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.ended() {
		return
	}
	v := h.view.Load()
	h.publish(g, layers{upper: v.upper, lower: noChanges, base: g.base, mark: v.mark})
	g.flushesDone = g.flushesBegun
	if !g.sweeping {
		g.swept = g.base.header.Mark.Floor
	}
	h.wake()
}

// A Sweep is compaction's access to one file. It is a Reader of that file as
// of the commit being prepared, and of its own writes; its Mark is that
// commit's. It does not see later batches, and what they write hides what it
// writes.
type Sweep struct{ layers }

// Put sets a key in the file. It copies both slices.
func (s *Sweep) Put(b Bucket, key, value []byte) {
	s.upper.set(b, put(bytes.Clone(key), bytes.Clone(value)))
}

// Delete removes a key from the file. It copies the slice.
func (s *Sweep) Delete(b Bucket, key []byte) { s.upper.set(b, change{key: bytes.Clone(key)}) }

// maxSweepTime bounds steps that read much and remove little.
const maxSweepTime = 100 * time.Millisecond

// sweep runs steps of compaction and returns their writes. A larger flush
// carries more of them, so that removal keeps up at any rate of writes.
func (g *generation) sweep(changes *overlay, mark Mark) (*overlay, error) {
	s := &Sweep{layers{upper: noChanges.fork(), lower: changes, base: g.base, mark: mark}}
	budget := g.handle.limits.sweepBytes + 2*changes.len()*entryOverhead
	for began := time.Now(); ; {
		var err error
		g.sweeping, err = g.handle.opts.Sweep(s)
		if err != nil || !g.sweeping || s.upper.bytes >= budget || time.Since(began) > maxSweepTime || g.ended() {
			return s.upper, err
		}
	}
}
