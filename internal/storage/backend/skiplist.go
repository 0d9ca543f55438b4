package backend

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
)

// maxHeight suits millions of keys, as one node in four reaches the next level.
const maxHeight = 11

// A skipList holds keys in order, and finds one by its hash. One goroutine adds to
// it while any number read it, and nothing is ever removed or copied.
type skipList struct {
	head  node
	table atomic.Pointer[nodeTable]
	count atomic.Int64

	// finger is the writer's: the last node that was added, and at each level above it the last one before it.
	finger [maxHeight]*node
}

// A node is one key of a skipList, with its versions.
type node struct {
	key    []byte
	next   atomic.Pointer[node]
	higher []atomic.Pointer[node] // the links of the levels above next's
	newest atomic.Pointer[version]
	// first saves most keys an allocation.
	first version
}

// A version is what one edition of an overlay made of a key. It never changes.
type version struct {
	value   []byte
	older   *version
	edition uint32
	weight  uint32
	gained  int8
}

func newSkipList() *skipList {
	l := &skipList{head: node{higher: make([]atomic.Pointer[node], maxHeight-1)}}
	l.table.Store(new(make(nodeTable, leastSlots)))
	for level := range l.finger {
		l.finger[level] = &l.head
	}
	return l
}

func (n *node) link(level int) *atomic.Pointer[node] {
	if level == 0 {
		return &n.next
	}
	return &n.higher[level-1]
}

// at returns the key's change as of an edition, if it had one.
func (n *node) at(edition uint32) (change, bool) {
	for v := n.newest.Load(); v != nil; v = v.older {
		if v.edition <= edition {
			return change{key: n.key, value: v.value, weight: v.weight, gained: v.gained}, true
		}
	}
	return change{}, false
}

// seek returns the first node at or after key, or nil. It leaves in before the
// last node before key at each level.
func (l *skipList) seek(key []byte, before *[maxHeight]*node) (found *node) {
	n := &l.head
	for level := maxHeight - 1; level >= 0; level-- {
		bound := found // the level above has compared it
		for found = n.link(level).Load(); found != nil && found != bound && bytes.Compare(found.key, key) < 0; found = n.link(level).Load() {
			n = found
		}
		before[level] = n
	}
	return found
}

// add returns a new node, with no version, for a key that the list lacks.
func (l *skipList) add(key []byte, hash uint64) *node {
	// Records come in order, and so do the keys of a large deletion.
	last := l.finger[0]
	if next := last.next.Load(); bytes.Compare(key, last.key) < 0 || next != nil && bytes.Compare(next.key, key) < 0 {
		l.seek(key, &l.finger)
	}
	n := &node{key: key}
	if more := min(bits.TrailingZeros32(rand.Uint32())/2, maxHeight-1); more > 0 {
		n.higher = make([]atomic.Pointer[node], more)
	}
	// From the bottom up, so that a reader who reaches the node can go on from it.
	for level := range 1 + len(n.higher) {
		from := l.finger[level].link(level)
		n.link(level).Store(from.Load())
		from.Store(n)
		l.finger[level] = n
	}

	table := *l.table.Load()
	if table.place(n, hash); !table.holds(l.count.Add(1)) {
		l.table.Store(new(table.doubled()))
	}
	return n
}
