package backend

import (
	"bytes"
	"iter"

	"github.com/swapline/swapline/internal/memory"
)

// A Batch is the applier's next state. It is a Reader that sees its own
// writes, which nobody else sees before Publish.
type Batch struct {
	layers
	handle  *Handle
	parent  *View
	written int
	spill   spill
	preview *Preview
	// lastRead is what a key held when it was read, unless its bucket has been written since. A write follows a read or two of its key.
	lastRead entry
}

// An entry is what a key of a bucket holds.
type entry struct {
	bucket Bucket
	change
}

func (e *entry) is(bucket Bucket, key []byte) bool {
	return e.key != nil && e.bucket == bucket && bytes.Equal(e.key, key)
}

// Begin starts a batch on the published view. Only the applier may call it.
// A batch that was begun and not published is dropped.
func (h *Handle) Begin() *Batch {
	h.dropBatch()
	parent := h.Pin()
	h.batch = &Batch{handle: h, parent: parent, layers: parent.layers}
	h.batch.upper, h.batch.mortal = h.fork(parent.upper), false
	return h.batch
}

// fork is for the applier. A new overlay is sized by the last one.
func (h *Handle) fork(upper *overlay) *overlay {
	next := upper.fork()
	if upper == noChanges {
		next.expected = h.lastCounts
	}
	return next
}

func (h *Handle) dropBatch() {
	if h.batch != nil {
		h.batch.parent.Release()
		h.batch.spill.drop()
		h.batch = nil
		h.settings.forget()
	}
}

// Use has the batch take what it can from a preview, until it is given another.
func (b *Batch) Use(p *Preview) {
	if b.preview = p; p.used {
		return
	}
	p.used = true
	for bucket, lookups := range p.lookups {
		if len(lookups) < 2 {
			continue
		}
		// These keys are about to be read and written, perhaps on another processor than looked them up.
		for i := range lookups {
			memory.PrefetchBytes(lookups[i].Value)
		}
		b.upper.prefetch(Bucket(bucket), lookups)
	}
}

// Get implements Reader.
func (b *Batch) Get(bucket Bucket, key []byte) ([]byte, error) {
	if bucket == Settings && b.handle.batch == b {
		return b.handle.settings.get(&b.layers, key)
	}
	if b.lastRead.is(bucket, key) {
		return b.lastRead.value, nil
	}
	if c, ok := b.previewed(bucket, key); ok {
		b.lastRead = entry{bucket, c}
		return c.value, nil
	}
	return b.layers.Get(bucket, key)
}

// previewed finds a key in the overlays or the preview.
func (b *Batch) previewed(bucket Bucket, key []byte) (change, bool) {
	if b.preview == nil || !b.preview.Serves(b) {
		return change{}, false
	}
	hash := hashKey(key)
	if c, ok := b.changed(bucket, key, hash); ok {
		return c, true
	}
	if l := b.preview.find(bucket, key, hash); l != nil && l.Err == nil {
		return change{l.Key, l.Value, weighing{weight: l.Weight}}, true
	}
	return change{}, false
}

// Put sets a key. The batch keeps both slices, which must never change again.
func (b *Batch) Put(bucket Bucket, key, value []byte) { b.write(bucket, put(key, value)) }

// PutRecord is Put for Records, with a hint of how many revisions the record will live for. Zero is very many.
func (b *Batch) PutRecord(key, value []byte, life uint64) {
	b.Put(Records, key, value)
	b.upper.records[len(b.upper.records)-1].Life = life
}

// PutWeighted is Put for an entry that Count counts, unless its weight is zero.
// The file keeps the sums of weights too. The caller says whether the entry that
// this replaces had a weight, and may change one that has in no other way.
func (b *Batch) PutWeighted(bucket Bucket, key, value []byte, weight uint32, hadWeight bool) {
	c := put(key, value)
	if c.weight = weight; weight != 0 {
		c.gained++
	}
	if c.known = !hadWeight; hadWeight {
		c.gained--
		if b.lastRead.is(bucket, key) {
			c.replaced, c.known = b.lastRead.weight, true
		}
	}
	b.write(bucket, c)
}

// Delete removes a key, if it exists, from any bucket but Records. The batch keeps the slice, as Put does.
func (b *Batch) Delete(bucket Bucket, key []byte) { b.write(bucket, change{key: key}) }

func (b *Batch) write(bucket Bucket, c change) {
	b.upper.set(bucket, c)
	b.parent.generation.memo.forget(bucket, c.key)
	b.parent.generation.notes.forget(bucket, c.key)
	if bucket == b.lastRead.bucket {
		b.lastRead.key = nil
	}
	if bucket == Settings && isSetting(c.key) {
		b.handle.settings.forget()
	}
	b.written += len(c.key) + len(c.value) + entryOverhead
}

// Written returns about how much memory the batch's writes hold, those that later ones replaced too.
func (b *Batch) Written() int { return b.written }

// Writes yields what a batch that has not spilled has written to a bucket other than Records. A deletion has a nil value.
func (b *Batch) Writes(bucket Bucket) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if b.upper.series == nil {
			return
		}
		for _, n := range b.upper.series.touched[bucket] {
			if !yield(n.key, n.newest.Load().value) {
				return
			}
		}
	}
}

// SetMark records which state the batch now holds.
func (b *Batch) SetMark(m Mark) { b.mark = m }

// Publish makes the batch the state that new readers see, and ends it. It does
// no I/O: the raft log makes writes durable until the flusher has stored them.
func (b *Batch) Publish() {
	h := b.handle
	if h.batch != b || b.Spilled() {
		panic("backend: Publish of a batch that has spilled, or that a later Begin, Install or Close ended")
	}
	defer h.dropBatch()
	b.parent.generation.memo.learn(b)
	h.mu.Lock()
	defer h.mu.Unlock()
	// Since Begin, a flush may have moved the same state to other layers. The
	// batch goes on top of today's.
	now := h.view.Load()
	next := now.layers
	next.upper, next.mark = b.upper, b.mark
	if now.upper != b.parent.upper {
		next.upper = h.fork(now.upper)
		b.upper.repeatOn(next.upper)
	}
	h.lastCounts = next.upper.counts
	h.publish(now.generation, next)
	if now.upper == noChanges {
		now.generation.dirty.Raise()
	}
	// A compaction may be making room under the quota, which counts only what is flushed.
	if next.mark.Floor > now.mark.Floor {
		now.generation.urgent.Raise()
	}
}
