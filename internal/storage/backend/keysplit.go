package backend

import "slices"

// A treeEntry is one slot of a leaf or a branch, on its way to a new page.
type treeEntry struct {
	head   uint64
	node   *node
	leaf   *leaf
	branch *branch
}

// split adds a node at a place in a full leaf. One store publishes all the pages that this replaces.
func (t *keyTree) split(p *place, fresh *node) {
	var room [branchSlots + 1]treeEntry
	entries := room[:0]
	for rank := range leafSlots {
		slot := p.order.slot(rank)
		entries = append(entries, treeEntry{head: p.leaf.heads[slot], node: p.leaf.nodes[slot]})
	}
	entries = slices.Insert(entries, p.rank, treeEntry{head: headOf(fresh.key, p.leaf.skip), node: fresh})
	appended := fresh == t.greatest
	halves := p.halve(entries, p.leaf.skip, appended)
	if p.leaf == t.lastLeaf {
		t.lastLeaf = halves[1].leaf
	}

	for p.depth--; p.depth >= 0; p.depth-- {
		b, child := p.branches[p.depth], int(p.children[p.depth])
		entries = room[:0]
		for i := range b.count {
			entries = append(entries, treeEntry{b.heads[i], b.nodes[i], b.leaves[i], b.branches[i].Load()})
		}
		entries[child].leaf, entries[child].branch = halves[0].leaf, halves[0].branch
		halves[1].head = headOf(halves[1].node.key, b.skip)
		if entries = slices.Insert(entries, child+1, halves[1]); len(entries) <= branchSlots {
			t.replace(p, newBranch(entries, b.skip))
			return
		}
		halves = p.halve(entries, b.skip, appended)
	}
	halves[1].head = headOf(halves[1].node.key, 0)
	t.root.Store(newBranch(halves[:], 0))
}

// replace puts b in place of the branch at p's depth.
func (t *keyTree) replace(p *place, b *branch) {
	if p.depth == 0 {
		t.root.Store(b)
	} else {
		p.branches[p.depth-1].branches[p.children[p.depth-1]].Store(b)
	}
}

// halve makes two pages in place of the one at p's depth. If keys are being appended, the first is left full.
func (p *place) halve(entries []treeEntry, skip int, appended bool) [2]treeEntry {
	cut := len(entries) / 2
	if appended {
		cut = len(entries) - 1
	}
	low, high := p.bounds()
	middle := entries[cut].node
	return [2]treeEntry{newPage(entries[:cut], skip, low, middle), newPage(entries[cut:], skip, middle, high)}
}

// bounds returns the nodes from which and up to which keys go to the page at p's depth. Nil is no bound.
func (p *place) bounds() (low, high *node) {
	for depth, b := range p.branches[:p.depth] {
		child := int(p.children[depth])
		if child > 0 {
			low = b.nodes[child]
		}
		if child+1 < b.count {
			high = b.nodes[child+1]
		}
	}
	return low, high
}

// newPage returns the entry for a page with those bounds. It reads the keys for new heads only if the old ones tie.
func newPage(entries []treeEntry, skip int, low, high *node) treeEntry {
	if low != nil && high != nil && headsTie(entries) {
		if shared := sharedBytes(low.key, high.key); shared > skip {
			skip = shared
			for i := range entries {
				entries[i].head = headOf(entries[i].node.key, skip)
			}
		}
	}
	if entries[0].leaf == nil && entries[0].branch == nil {
		return treeEntry{node: low, leaf: newLeaf(entries, skip)}
	}
	return treeEntry{node: low, branch: newBranch(entries, skip)}
}

func headsTie(entries []treeEntry) bool {
	for i := 1; i < len(entries); i++ {
		if entries[i].head == entries[i-1].head {
			return true
		}
	}
	return false
}

func sharedBytes(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func newLeaf(entries []treeEntry, skip int) *leaf {
	l, order := &leaf{skip: skip}, slotOrder(0)
	for i, e := range entries {
		l.heads[i], l.nodes[i], order = e.head, e.node, order.with(i)
	}
	l.order.Store(uint64(order))
	return l
}

func newBranch(entries []treeEntry, skip int) *branch {
	b := &branch{routes: routes{count: len(entries), skip: skip}}
	for i, e := range entries {
		if b.heads[i], b.nodes[i], b.leaves[i] = e.head, e.node, e.leaf; e.branch != nil {
			b.branches[i].Store(e.branch)
		}
	}
	return b
}
