package backend

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
)

const (
	// leafSlots is as many as one word can put in order, with four bits left for their count.
	leafSlots   = 15
	branchSlots = 24
	// maxDepth is enough for billions of keys, as only the last page of a level is under half full.
	maxDepth = 9
)

// A keyTree holds nodes in the order of their keys. One goroutine adds to it while any number read it,
// and nothing is ever removed. A reader finds at least the nodes that were there when it began.
//
// It is a B+tree that is made to touch little memory. All keys under a page share its first skip bytes,
// and the page has the next eight of each, its head. A search reads a key only where the heads are equal.
//
// A leaf takes a node in place. When it is full, it and its parent are replaced, and left to their readers.
type keyTree struct {
	root atomic.Pointer[branch]

	// The writer's own.
	greatest *node
	lastLeaf *leaf
}

type leaf struct {
	order atomic.Uint64 // a slotOrder, which is stored after the slots that it names
	skip  int
	heads [leafSlots]uint64
	nodes [leafSlots]*node
}

// A slotOrder has the number of a leaf's nodes in its lowest four bits, and then their slots in key order.
type slotOrder uint64

func (o slotOrder) count() int        { return int(o & 15) }
func (o slotOrder) slot(rank int) int { return int(o >> (4 * uint(rank+1) & 63) & 15) }

// with gives the next free slot a rank.
func (o slotOrder) with(rank int) slotOrder {
	shift := 4 * uint(rank+1)
	lower := o & (1<<shift - 1)
	return ((o^lower)<<4 | slotOrder(o.count())<<shift | lower) + 1
}

// A branch has either leaves or branches. It never changes, but that one of its branches is replaced.
type branch struct {
	routes
	branches [branchSlots]atomic.Pointer[branch]
	nodes    [branchSlots]*node // the least under each child. The first is never compared.
}

// routes are what a search reads of a branch over leaves.
type routes struct {
	count, skip int
	heads       [branchSlots]uint64
	leaves      [branchSlots]*leaf
}

func newKeyTree() *keyTree {
	t := &keyTree{lastLeaf: new(leaf)}
	t.root.Store(newBranch([]treeEntry{{leaf: t.lastLeaf}}, 0))
	return t
}

func headOf(key []byte, skip int) uint64 {
	if key = key[skip:]; len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// route returns the child under which key belongs.
func (b *branch) route(key []byte) int {
	head, low := headOf(key, b.skip), 1
	for high := b.count; low < high; {
		if middle := (low + high) >> 1; b.heads[middle] < head || b.heads[middle] == head && bytes.Compare(b.nodes[middle].key, key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// search returns the rank of the first node at or after key, and that node if it has the key.
func (l *leaf) search(order slotOrder, key []byte) (rank int, found *node) {
	head := headOf(key, l.skip)
	for high := order.count(); rank < high; {
		middle := (rank + high) >> 1
		slot := order.slot(middle)
		before := l.heads[slot] < head
		if l.heads[slot] == head {
			sign := bytes.Compare(l.nodes[slot].key, key)
			if before = sign < 0; sign == 0 {
				return middle, l.nodes[slot]
			}
		}
		if before {
			rank = middle + 1
		} else {
			high = middle
		}
	}
	return rank, nil
}

func (l *leaf) insert(order slotOrder, rank int, n *node) {
	l.heads[order.count()], l.nodes[order.count()] = headOf(n.key, l.skip), n
	l.order.Store(uint64(order.with(rank)))
}

// A place is a position in a tree, and the way to it.
type place struct {
	branches [maxDepth]*branch
	children [maxDepth]uint8
	depth    int
	leaf     *leaf
	order    slotOrder
	rank     int
}

// seek moves p to before the first node at or after key, and returns that node if it has the key.
func (t *keyTree) seek(p *place, key []byte) (found *node) {
	p.depth = 0
	p.descend(t.root.Load(), key)
	p.rank, found = p.leaf.search(p.order, key)
	return found
}

// descend goes to the start of key's leaf, or with no key to that of the first.
func (p *place) descend(b *branch, key []byte) {
	for {
		child := 0
		if len(key) > 0 {
			child = b.route(key)
		}
		p.branches[p.depth] = b
		if b = p.enter(child); b == nil {
			return
		}
	}
}

// enter goes one level down. It returns the branch there, or nil at a leaf.
func (p *place) enter(child int) *branch {
	b := p.branches[p.depth]
	p.children[p.depth] = uint8(child)
	p.depth++
	if l := b.leaves[child]; l != nil {
		p.leaf, p.order, p.rank = l, slotOrder(l.order.Load()), 0
		return nil
	}
	return b.branches[child].Load()
}

// next moves over one node and returns it, or nil at the end.
func (p *place) next() *node {
	for p.rank == p.order.count() {
		if p.depth == 0 {
			return nil
		}
		p.depth--
		if child := int(p.children[p.depth]) + 1; child < p.branches[p.depth].count {
			if b := p.enter(child); b != nil {
				p.descend(b, nil)
			}
			p.prefetch()
		}
	}
	p.rank++
	return p.leaf.nodes[p.order.slot(p.rank-1)]
}

// prefetch is for a walk that has come to a further leaf. It asks for that one's nodes, and for the next leaf.
func (p *place) prefetch() {
	for _, n := range p.leaf.nodes[:p.order.count()] {
		memory.PrefetchWhole(n)
	}
	if b, next := p.branches[p.depth-1], int(p.children[p.depth-1])+1; next < b.count {
		memory.PrefetchWhole(b.leaves[next])
	}
}

// find returns a key's node, or nil.
func (t *keyTree) find(key []byte) *node {
	for b := t.root.Load(); ; {
		child := b.route(key)
		if l := b.leaves[child]; l != nil {
			_, found := l.search(slotOrder(l.order.Load()), key)
			return found
		}
		b = b.branches[child].Load()
	}
}

// prefetch brings the leaves of some keys into the processor's cache. It goes down for all at once, so that the misses overlap.
func (t *keyTree) prefetch(lookups []btree.Lookup) {
	var at [16]*branch
	root := t.root.Load()
	for some := range slices.Chunk(lookups, len(at)) {
		for i := range some {
			at[i] = root
		}
		for at[0] != nil {
			for i := range some {
				b := at[i]
				child := b.route(some[i].Key)
				if l := b.leaves[child]; l != nil {
					at[i] = nil
					memory.PrefetchWhole(l)
				} else {
					at[i] = b.branches[child].Load()
					memory.PrefetchWhole(&at[i].routes)
				}
			}
		}
	}
}

// findOrAdd returns the node that has fresh's key. If there was none, that is fresh.
func (t *keyTree) findOrAdd(fresh *node) *node {
	// An import adds its keys in order, and so does a large deletion.
	if t.greatest == nil || bytes.Compare(t.greatest.key, fresh.key) < 0 {
		t.greatest = fresh
		if order := slotOrder(t.lastLeaf.order.Load()); order.count() < leafSlots {
			t.lastLeaf.insert(order, order.count(), fresh)
			return fresh
		}
	}
	var p place
	if found := t.seek(&p, fresh.key); found != nil {
		return found
	}
	if p.order.count() < leafSlots {
		p.leaf.insert(p.order, p.rank, fresh)
	} else {
		t.split(&p, fresh)
	}
	return fresh
}
