package btree

import (
	"bytes"
	"context"
	"io"
	"slices"
)

// verify reads an extent, and checks its table and live records.
func (e *extent) verify(device io.ReaderAt, b *buffer) error {
	whole, err := e.readWhole(device, b)
	if err != nil {
		return err
	}
	return e.eachLive(whole, func(slot, record) error { return nil })
}

// An Arrival checks the extents of an image while the rest of it is still being
// written, so that no pass over the file has to follow.
type Arrival struct {
	device  io.ReaderAt
	root    root
	next    int64 // the offset of the next extent, or zero before the root has been read
	checked map[int64]descriptor
	buffer  buffer
}

// NewArrival returns an Arrival for a file that is being written from its start.
func NewArrival(device io.ReaderAt) *Arrival {
	return &Arrival{device: device, checked: map[int64]descriptor{}}
}

// Check checks the new extents that lie wholly within the first size bytes. It
// leaves alone a file that is not an image.
func (a *Arrival) Check(size int64) error {
	if a.next == 0 && size >= rootsSize {
		a.root, _, _ = readRoot(a.device) // Open reports what is wrong with it
		a.next = rootsSize
	}
	for a.root.IsImage && a.next < a.root.Manifest.Offset && a.next+blockSize <= size {
		header := table(a.buffer.sized(tableHeaderSize))
		if err := readAt(a.device, header, a.next); err != nil {
			return err
		}
		tableSize, length := header.size(), int64(wholeBlocks(header.size()+header.dataSize()))
		if length > a.root.Manifest.Offset-a.next {
			return damaged("the extent at offset %d is too long", a.next)
		}
		if a.next+length > size {
			break
		}
		whole := a.buffer.sized(int(length))
		if err := readAt(a.device, whole, a.next); err != nil {
			return err
		}
		if !table(whole[:tableSize]).wellFormed() {
			return damaged("the extent at offset %d has a bad table", a.next)
		}
		e := extent{descriptor: describe(whole[:tableSize], a.next)}
		if err := e.eachLive(whole, func(slot, record) error { return nil }); err != nil {
			return err
		}
		a.checked[a.next], a.next = e.descriptor, a.next+length
	}
	return nil
}

// Finish checks whichever of the file's extents have not been checked as the
// manifest describes them. For an intact image there are none.
func (a *Arrival) Finish(ctx context.Context, s *Snapshot) error {
	for _, h := range s.heaps {
		for _, e := range h.extents {
			if a.checked[e.Offset] == e.descriptor {
				continue
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := e.verify(a.device, &a.buffer); err != nil {
				return err
			}
		}
	}
	return nil
}

// A Scrub is a place in a pass over all that a file holds, which goes on from one
// snapshot to the next. The zero Scrub is the start. The pass takes the trees first
// and then the newest records, so it also brings into memory first what is read most.
type Scrub struct {
	heap   int // in scrubOrder
	before ID  // the extents from here on are done; zero if none is
}

var scrubOrder = [heapCount]int{branchHeap, leafHeap, briefHeap, recordHeap}

// Scrub reads and checks about limit bytes, and reports whether that ends the pass.
func (s *Snapshot) Scrub(at *Scrub, limit int64) (ended bool, err error) {
	b := extentBuffers.get()
	defer extentBuffers.put(b)
	for ; at.heap < heapCount; *at = (Scrub{heap: at.heap + 1}) {
		h := &s.heaps[scrubOrder[at.heap]]
		left, _ := slices.BinarySearchFunc(h.firsts, at.before, ID.Compare)
		if at.before == (ID{}) {
			left = len(h.extents)
		}
		for _, e := range slices.Backward(h.extents[:left]) {
			if limit <= 0 {
				return false, nil
			}
			if err := e.verify(h.device, b); err != nil {
				return false, err
			}
			at.before, limit = e.First, limit-e.run().size
		}
	}
	*at = Scrub{}
	found, _, err := readRoot(s.source().device)
	if err != nil {
		return true, err
	} else if found.Commit < s.durable {
		return true, damaged("the roots name commit %d, but %d was synced", found.Commit, s.durable)
	}
	for _, manifest := range s.root.manifests() {
		if _, err := manifest.read(s.source().device, s.root.Version, s.usage.File); err != nil {
			return true, err
		}
	}
	return true, nil
}

// Verify checks every byte that the snapshot needs, and the shape of its trees.
func (s *Snapshot) Verify(ctx context.Context) error {
	if err := NewArrival(s.source().device).Finish(ctx, s); err != nil {
		return err
	}
	v := verifier{contents: &s.contents, ctx: ctx}
	for _, t := range s.trees {
		if t.top.page.serial != 0 {
			if _, err := v.subtree(t.top, t.height, nil, nil); err != nil {
				return err
			}
		}
	}
	for heap, reached := range v.pages {
		for _, e := range s.heaps[heap].extents {
			reached -= int(e.LiveCount)
		}
		if reached != 0 {
			return damaged("the trees do not reach each live page exactly once")
		}
	}
	return nil
}

// A verifier checks the order of keys and the totals.
type verifier struct {
	*contents
	ctx   context.Context
	pages [recordHeap]int
}

// subtree checks that a subtree's keys are in [from, to). If it is a leaf, it returns that.
func (v *verifier) subtree(c child, height int, from, to []byte) (p page, err error) {
	if c.depth > 0 && height != groupHeight {
		return p, damaged("page %d has a buffer, and is not just above leaves", c.page.serial)
	}
	entries, err := v.load(c.page, height, from, to, &p)
	if err != nil {
		return p, err
	}
	var leaves []page
	for i := 0; height > 0 && i < entries.len(); i++ {
		next := to
		if i+1 < entries.len() {
			next = entries.key(i + 1)
		}
		below, err := v.subtree(decodeChild(entries.value(i)), height-1, entries.key(i), next)
		if err != nil {
			return p, err
		}
		leaves = append(leaves, below)
	}
	totals := totalsOf(entries.all(), height)
	var buffers []page
	for _, ref := range c.stack() {
		var buffer page
		buffered, err := v.load(ref.pageRef, groupHeight, from, to, &buffer)
		if err != nil {
			return p, err
		}
		for i := range buffered.len() {
			if hidden, _ := splitBuffered(buffered.value(i)); hidden != weightIn(&p, leaves, buffers, buffered.key(i)) {
				return p, damaged("page %d is wrong about the weight that an entry hides", ref.serial)
			}
			totals.addBuffered(buffered.value(i))
		}
		buffers = append(buffers, buffer)
	}
	if totals != c.totals {
		return p, damaged("page %d is not as its parent describes it", c.page.serial)
	}
	return p, v.ctx.Err()
}

// weightIn returns a key's weight in a group that has these leaves and buffers.
func weightIn(branch *page, leaves, buffers []page, key []byte) uint32 {
	for _, buffer := range slices.Backward(buffers) {
		if value, found := buffer.find(key); found {
			_, encoded := splitBuffered(value)
			return decodeCell(encoded).weight
		}
	}
	if at := branch.route(key); at >= 0 {
		return cellIf(leaves[at].find(key)).weight
	}
	return 0
}

// load reads a page into p, past the cache, and returns its entries if they are in order.
func (v *verifier) load(ref pageRef, height int, from, to []byte, p *page) (*list, error) {
	raw, err := v.readPage(height, ref, new(buffer))
	if err != nil {
		return nil, err
	}
	v.pages[heapAt(height)]++
	*p = parsePage(raw)
	entries := &list{items: slices.Grow([]listItem(nil), p.count)}
	entries.addPage(p, 0, p.count)
	sound := p.count > 0 && bytes.Compare(from, entries.key(0)) <= 0 && (to == nil || bytes.Compare(entries.key(p.count-1), to) < 0)
	for i := 1; sound && i < p.count; i++ {
		sound = bytes.Compare(entries.key(i-1), entries.key(i)) < 0
	}
	if !sound {
		return nil, damaged("page %d is out of order", ref.serial)
	}
	return entries, nil
}

// Buffers returns how many of a tree's groups have changes that wait in a buffer.
func (s *Snapshot) Buffers(tree int) (int, error) {
	return s.buffersUnder(s.trees[tree].top, s.trees[tree].height)
}

func (s *Snapshot) buffersUnder(c child, height int) (count int, err error) {
	if height <= groupHeight {
		return min(c.depth, 1), nil
	}
	branch, err := s.branch(c.page)
	for i := 0; i < branch.count && err == nil; i++ {
		var below int
		below, err = s.buffersUnder(decodeChild(branch.value(i)), height-1)
		count += below
	}
	return count, err
}
