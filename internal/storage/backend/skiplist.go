package backend

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
)

const (
	// maxHeight suits millions of keys, as one node in four reaches the next level.
	maxHeight = 11
	// leastSlots is the size of a new list's hash table, which is never over half full.
	leastSlots = 64
	// A slab has room for as many nodes as the list has so far, within these bounds.
	leastSlab = 4
	mostSlab  = 128
	// Keys up to longestCopied are copied next to each other, at usualKey bytes for each node of a slab.
	longestCopied = 128
	usualKey      = 48
)

// A skipList holds keys in order, and finds one by its hash. One goroutine adds to
// it while any number read it, and nothing is ever removed or copied.
type skipList struct {
	head  node
	slots atomic.Pointer[[]atomic.Pointer[node]]
	count atomic.Int64

	// finger is the writer's: the last node that was added, and at each level above it the last one before it.
	finger [maxHeight]*node
	// low and tall are the writer's memory, for nodes of one level and of more.
	low, tall slabs
}

// slabs keep nodes and their keys close together. A search waits for memory, and a
// key that stayed in its record would have a page to itself.
type slabs struct {
	nodes []node
	links []atomic.Pointer[node]
	keys  []byte
}

// carve takes count items off a slab, which is first replaced by one of about size if it has too few.
func carve[T any](slab *[]T, count, size int) []T {
	if len(*slab) < count {
		*slab = make([]T, max(count, size))
	}
	taken := (*slab)[:count:count]
	*slab = (*slab)[count:]
	return taken
}

func (l *skipList) newNode(key []byte, hash uint64) *node {
	s, size := &l.low, min(max(int(l.count.Load()), leastSlab), mostSlab)
	more := min(bits.TrailingZeros32(rand.Uint32())/2, maxHeight-1)
	if more > 0 {
		s = &l.tall
	}
	n := &carve(&s.nodes, 1, size)[0]
	n.key, n.hash, n.higher = key, hash, carve(&s.links, more, size)
	if len(key) <= longestCopied {
		n.key = carve(&s.keys, len(key), size*usualKey)
		copy(n.key, key)
	}
	return n
}

// A node is one key of a skipList, with its versions.
type node struct {
	key    []byte
	next   atomic.Pointer[node]
	higher []atomic.Pointer[node] // the links of the levels above next's
	hash   uint64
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

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

func newSkipList() *skipList {
	l := &skipList{head: node{higher: make([]atomic.Pointer[node], maxHeight-1)}}
	l.slots.Store(new(make([]atomic.Pointer[node], leastSlots)))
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

// find returns a key's node, or nil.
func (l *skipList) find(key []byte, hash uint64) *node {
	slots := *l.slots.Load()
	for i := hash; ; i++ {
		if n := slots[i&uint64(len(slots)-1)].Load(); n == nil || n.hash == hash && bytes.Equal(n.key, key) {
			return n
		}
	}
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
	n := l.newNode(key, hash)
	// From the bottom up, so that a reader who reaches the node can go on from it.
	for level := range 1 + len(n.higher) {
		from := l.finger[level].link(level)
		n.link(level).Store(from.Load())
		from.Store(n)
		l.finger[level] = n
	}

	slots := *l.slots.Load()
	if 2*l.count.Add(1) <= int64(len(slots)) {
		place(slots, n)
		return n
	}
	larger := make([]atomic.Pointer[node], 4*len(slots))
	for i := range slots {
		if each := slots[i].Load(); each != nil {
			place(larger, each)
		}
	}
	place(larger, n)
	l.slots.Store(&larger)
	return n
}

func place(slots []atomic.Pointer[node], n *node) {
	hash := n.hash
	for slots[hash&uint64(len(slots)-1)].Load() != nil {
		hash++
	}
	slots[hash&uint64(len(slots)-1)].Store(n)
}
