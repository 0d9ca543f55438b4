package btree

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

// A tree's leaves are at height 0. A branch at height 1 and its leaves are a
// group. Scattered changes would rewrite a leaf each, so they gather in the
// group's buffers, which readers look in first, until the leaves are worth rewriting.
type tree struct {
	height int
	top    child // zero for an empty tree
}

const groupHeight = 1

// Totals add up the entries that have a weight.
type Totals struct{ Count, Weight int64 }

// Add counts an entry, or with a sign of -1 takes it out again.
func (t *Totals) Add(weight uint32, sign int64) {
	if weight != 0 {
		t.Count, t.Weight = t.Count+sign, t.Weight+sign*int64(weight)
	}
}

func (t *Totals) include(other Totals, sign int64) {
	t.Count, t.Weight = t.Count+sign*other.Count, t.Weight+sign*other.Weight
}

// A pageRef names a page. Serial numbers start at one, and are never used twice.
type pageRef struct {
	serial uint64
	sum    uint32
}

// A child is the value of an entry in a branch. The entry's key is at or below
// all of the child's keys, and above those of the child before.
type child struct {
	page   pageRef
	totals Totals // with the buffers' changes
	// A group has a stack of so many buffers, the oldest first. A buffer's entries hide all those below it.
	depth   int
	buffers [mostBuffers]bufferRef
}

// mostBuffers bounds the places that a lookup has to try.
const mostBuffers = 4

// A bufferRef names a buffer. Since the page below it was written, it has
// cost spent bytes, together with its earlier versions and the buffers above.
type bufferRef struct {
	pageRef
	spent int
}

func (c *child) stack() []bufferRef { return c.buffers[:c.depth] }

const (
	maxBufferRefSize = 2*binary.MaxVarintLen64 + checksumSize
	// maxTopSize is the room for a tree's top child in the manifest. It holds one buffer.
	maxTopSize   = 3*binary.MaxVarintLen64 + checksumSize + maxBufferRefSize
	maxChildSize = maxTopSize + (mostBuffers-1)*maxBufferRefSize
)

func (c *child) append(b []byte) []byte {
	b = order.AppendUint32(binary.AppendUvarint(b, c.page.serial), c.page.sum)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(c.totals.Count)), uint64(c.totals.Weight))
	for _, ref := range c.stack() {
		b = order.AppendUint32(binary.AppendUvarint(b, ref.serial), ref.sum)
		b = binary.AppendUvarint(b, uint64(ref.spent))
	}
	return b
}

func decodeChild(d decoder) (c child) {
	c.decode(d)
	return c
}

// decode leaves what it does not need of the buffers as it was.
func (c *child) decode(d decoder) {
	c.page = pageRef{d.uint(), d.checksum()}
	c.totals = Totals{int64(d.uint()), int64(d.uint())}
	for c.depth = 0; c.depth < mostBuffers && len(d) > 0 && d[0] != 0; c.depth++ { // the manifest pads with zeros
		c.buffers[c.depth] = bufferRef{pageRef{d.uint(), d.checksum()}, int(d.uint())}
	}
}

// A cell is the value of an entry in a leaf: a weight, and the caller's value.
// A buffer's entry may also be a deletion, and begins with the weight that its
// key has below that buffer, so that totals can be had without reading further.
type cell struct {
	value  []byte // nil for a deletion
	weight uint32
}

// appendHead encodes all of c but its value.
func (c cell) appendHead(b []byte) []byte {
	if c.value == nil {
		return append(b, 1)
	}
	return binary.AppendUvarint(b, uint64(c.weight)<<1)
}

func decodeCell(d decoder) cell {
	head := d.uint()
	if head&1 != 0 {
		return cell{}
	}
	return cell{value: d, weight: uint32(head >> 1)}
}

func cellIf(encoded []byte, found bool) cell {
	if !found {
		return cell{}
	}
	return decodeCell(encoded)
}

// splitBuffered returns the two parts of the value of a buffer's entry.
func splitBuffered(d decoder) (hiddenWeight uint32, encodedCell []byte) {
	hiddenWeight = uint32(d.uint())
	return hiddenWeight, d
}

// addBuffered counts what a buffer's entry changes.
func (t *Totals) addBuffered(value []byte) {
	hidden, encoded := splitBuffered(value)
	t.Add(hidden, -1)
	t.Add(decodeCell(encoded).weight, 1)
}

func heapAt(height int) int {
	if height == 0 {
		return leafHeap
	}
	return branchHeap
}

// readPage reads a page from the file, and checks it against its parent.
func (c *contents) readPage(height int, ref pageRef, b *buffer) ([]byte, error) {
	w := Window{buffer: *b}
	defer func() { *b = w.buffer }()
	return c.readPageThrough(&w, height, ref)
}

func (c *contents) readPageThrough(w *Window, height int, ref pageRef) ([]byte, error) {
	r, err := w.read(c.pool(heapAt(height)), ID{Major: ref.serial})
	if err == nil && (r.data == nil || r.sum != ref.sum) {
		err = damaged("page %d is missing, or is not the one that its parent names", ref.serial)
	}
	return r.data, err
}

func (c *contents) source() *source { return c.heaps[0].source }

// inner returns a branch or a buffer. They are few, and all go into the cache. The zero reference gives nil.
func (c *contents) inner(ref pageRef, kind blockKind) (*block, error) {
	if ref.serial == 0 {
		return nil, nil
	}
	s := c.source()
	if cached := s.cache.get(s.pageKey(ref.serial)); cached != nil {
		return cached, nil
	}
	b := smallBuffers.get()
	defer smallBuffers.put(b)
	raw, err := c.readPage(groupHeight, ref, b)
	if err != nil {
		return nil, err
	}
	return s.cache.put(s.pageKey(ref.serial), kind, raw), nil
}

func (c *contents) branch(ref pageRef) (page, error) {
	b, err := c.inner(ref, branchBlock)
	return b.page(), err
}

func (c *contents) buffered(ref pageRef) (page, error) {
	b, err := c.inner(ref, bufferBlock)
	return b.page(), err
}

// cacheOneLeafIn is how often a leaf that was read goes into a cache that is too small for
// all of them. A busy one gets there soon, and evenly spread reads make little garbage.
const cacheOneLeafIn = 8

// Every leaf that is read goes into the cache if all of them take under one part in leavesFitIn of it.
// With a larger index, the rare keys of a skewed load would keep most of it in memory, for little gain.
const leavesFitIn = 4

// leaf returns a leaf, whose bytes may be those of the buffer.
func (c *contents) leaf(ref pageRef, b *buffer) (page, error) {
	s := c.source()
	if cached := s.cache.get(s.pageKey(ref.serial)); cached != nil {
		return cached.page(), nil
	}
	raw, err := c.readPage(0, ref, b)
	if err == nil && (c.leavesFit || rand.Uint32()%cacheOneLeafIn == 0) {
		s.cache.put(s.pageKey(ref.serial), leafBlock, raw)
	}
	return parsePage(raw), err
}

// findInLeaf returns a key's cell, whose value is nil if it is absent.
func (c *contents) findInLeaf(ref pageRef, key hashedKey) (cell, error) {
	s := c.source()
	if cached := s.cache.get(s.pageKey(ref.serial)); cached != nil {
		return cellIf(cached.find(key)), nil
	}
	b := smallBuffers.get()
	defer smallBuffers.put(b)
	leaf, err := c.leaf(ref, b)
	found := cellIf(leaf.find(key.bytes))
	found.value = bytes.Clone(found.value)
	return found, err
}

// findBuffered returns a key's cell in the newest of a group's buffers that has one.
func (c *contents) findBuffered(group *child, key hashedKey) (found cell, ok bool, err error) {
	for i := group.depth - 1; i >= 0; i-- {
		buffered, err := c.inner(group.buffers[i].pageRef, bufferBlock)
		if err != nil {
			return cell{}, false, err
		}
		if value, ok := buffered.find(key); ok {
			_, encoded := splitBuffered(value)
			return decodeCell(encoded), true, nil
		}
	}
	return cell{}, false, nil
}
