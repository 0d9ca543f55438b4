package backend

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
)

const (
	// entryOverhead is about what an entry costs in memory beyond its own bytes.
	entryOverhead = 128
	// versionOverhead is that cost for each further version of it.
	versionOverhead = 48
)

// A change sets a key, or deletes it if value is nil.
type change struct {
	key, value []byte
	weighing
}

// A weighing is a change's weight, and how that compares with the state under its overlay.
type weighing struct {
	weight uint32
	// replaced is the key's weight there, if known is set. It spares the flusher a look at the key's leaf.
	replaced uint32
	known    bool
	// gained is how many more entries have a weight with the change: -1, 0 or 1.
	gained int8
}

// An overlay holds changes that are not in the file. It is written by one
// goroutine, and never again once it has been shared.
//
// A fork is the next edition of the same trees. It adds versions to their nodes, which
// earlier editions pass over, so a batch copies nothing.
type overlay struct {
	trees     [buckets]*keyTree
	records   recordList // in place of a tree
	inherited int        // so many of those are from earlier editions
	counts    changeCounts
	edition   uint32
	bytes     int
	series    *series // nil while there are no changes
	// expected is how large the overlay before this one grew.
	expected changeCounts
}

// changeCounts has the number of changes in each bucket.
type changeCounts [buckets]int32

// A node is one key of an overlay, with its versions.
type node struct {
	key    []byte
	newest atomic.Pointer[version]
	first  version
}

// A version is what one edition of an overlay made of a key. It never changes.
type version struct {
	value   []byte
	older   *version
	edition uint32
	weighing
}

// at returns the key's change as of an edition, if it had one.
func (n *node) at(edition uint32) (change, bool) {
	for v := n.newest.Load(); v != nil; v = v.older {
		if v.edition <= edition {
			return change{key: n.key, value: v.value, weighing: v.weighing}, true
		}
	}
	return change{}, false
}

// A series is what the editions of an overlay have in common.
type series struct {
	filter filter
	// latest is the edition of the last fork, and touched the nodes that have a version of it.
	latest  uint32
	touched [buckets][]*node

	nodes    slab[node]
	versions slab[version]
}

// A slab allocates values that die together, many at a time.
type slab[T any] struct {
	free []T
	size int
}

// spare returns the value that take will return next.
func (s *slab[T]) spare() *T {
	if len(s.free) == 0 {
		s.size = min(2*s.size+3, 255) // the allocator adds a word
		s.free = make([]T, s.size)
	}
	return &s.free[0]
}

func (s *slab[T]) take() *T {
	v := s.spare()
	s.free = s.free[1:]
	return v
}

// A filter has bits set for each key in an overlay's trees, so that most reads of other keys skip them.
// The bits of later editions only cost an earlier one a lookup. Its length is a power of two.
type filter []atomic.Uint64

func newFilter(expected changeCounts) filter {
	const keysInWord, leastWords = 6, 4096
	var keys int32
	for _, count := range expected {
		keys += count
	}
	return make(filter, max(1<<bits.Len32(uint32(keys-expected[Records])/keysInWord), leastWords))
}

func (f filter) bits(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[hash&uint64(len(f)-1)], 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64)
}

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// noChanges is the empty overlay.
var noChanges = &overlay{}

// fork returns an overlay to write to. Any earlier fork of o must have been
// abandoned, and its changes are taken back.
func (o *overlay) fork() *overlay {
	if s := o.series; s != nil {
		switch s.latest {
		case o.edition:
		case o.edition + 1:
			for _, nodes := range s.touched {
				for _, n := range nodes {
					n.newest.Store(n.newest.Load().older)
				}
			}
		default:
			panic("backend: a fork of an overlay that has been superseded")
		}
		s.latest = o.edition + 1
		for b := range s.touched {
			s.touched[b] = s.touched[b][:0]
		}
	}
	next := *o
	next.edition, next.inherited = o.edition+1, len(o.records)
	return &next
}

func (o *overlay) set(b Bucket, c change) {
	if o.series == nil {
		o.series = &series{filter: newFilter(o.expected), latest: o.edition}
	}
	if b == Records {
		o.records = o.records.add(c, int(o.expected[Records]))
		o.counts[b]++
		o.bytes += len(c.key) + len(c.value) + entryOverhead
		return
	}
	if len(c.key) == 0 || len(c.key) > MaxKeySize {
		panic(fmt.Sprintf("backend: a key of %d bytes", len(c.key)))
	}
	if o.trees[b] == nil {
		o.trees[b] = newKeyTree()
	}
	s := o.series
	fresh := s.nodes.spare()
	fresh.key = c.key
	n, v := o.trees[b].findOrAdd(fresh), &fresh.first
	if n != fresh {
		v = s.versions.take()
	} else {
		s.nodes.take()
		word, mask := s.filter.bits(hashKey(c.key))
		word.Or(mask)
	}
	old := n.newest.Load()
	*v = version{value: c.value, older: old, edition: o.edition, weighing: c.weighing}
	if old == nil {
		o.counts[b]++
		o.bytes += len(c.key) + len(c.value) + entryOverhead
	} else {
		o.bytes += len(c.value) + versionOverhead
		v.replaced, v.known, v.gained = old.replaced, old.known, v.gained+old.gained
	}
	if old != nil && old.edition == o.edition {
		v.older = old.older // no other edition has seen old
	} else {
		s.touched[b] = append(s.touched[b], n)
	}
	n.newest.Store(v)
}

// repeatOn makes the changes of o's own edition, which must be the latest, in an overlay that lies on the state before them.
func (o *overlay) repeatOn(other *overlay) {
	if o.series == nil {
		return
	}
	var key [RecordKeySize]byte
	for _, r := range o.records[o.inherited:] {
		other.set(Records, change{key: appendRecordKey(key[:0], r.ID), value: r.Data})
		other.records[len(other.records)-1] = r // with its hint
	}
	for b, nodes := range o.series.touched {
		for _, n := range nodes {
			v := n.newest.Load()
			c := change{n.key, v.value, v.weighing}
			if v.older != nil {
				c.replaced, c.known, c.gained = v.older.weight, true, v.gained-v.older.gained
			}
			other.set(Bucket(b), c)
		}
	}
}

// get returns a key's change, if it has one. hash is the key's. Like the methods that follow, it is not for Records.
func (o *overlay) get(b Bucket, key []byte, hash uint64) (change, bool) {
	if o.trees[b] == nil {
		return change{}, false
	}
	if word, mask := o.series.filter.bits(hash); word.Load()&mask == mask {
		if n := o.trees[b].find(key); n != nil {
			return n.at(o.edition)
		}
	}
	return change{}, false
}

// prefetch brings into the processor's cache what getting and setting some keys will read.
func (o *overlay) prefetch(b Bucket, lookups []btree.Lookup) {
	if o.trees[b] == nil {
		return
	}
	for i := range lookups {
		word, _ := o.series.filter.bits(hashKey(lookups[i].Key))
		memory.Prefetch(word)
	}
	o.trees[b].prefetch(lookups)
}

// A cursor is one of a bucket's changes in an edition. Past the last, its key is nil.
type cursor struct {
	change
	rest    place
	edition uint32
}

// seek returns the first change at or after key.
func (o *overlay) seek(b Bucket, key []byte) (c cursor) {
	if c.edition = o.edition; o.trees[b] != nil {
		o.trees[b].seek(&c.rest, key)
		c.advance()
	}
	return c
}

// advance passes over the nodes that only other editions have changed.
func (c *cursor) advance() {
	for n := c.rest.next(); n != nil; n = c.rest.next() {
		var changed bool
		if c.change, changed = n.at(c.edition); changed {
			return
		}
	}
	c.change = change{}
}

// put is the change that sets key to value, which may be empty.
func put(key, value []byte) change {
	if value == nil {
		value = []byte{}
	}
	return change{key: key, value: slices.Clip(value)}
}

// gained returns how many more entries in [from, to) have a weight with the overlay than without.
func (o *overlay) gained(b Bucket, from, to []byte) (sum int64) {
	tree := o.trees[b]
	if tree == nil || to != nil && bytes.Compare(from, to) >= 0 {
		return 0
	}
	// The walk reads no keys. Its end is found first, so that no node that is added meanwhile can put that before its start.
	var p place
	var end *node
	if to != nil {
		tree.seek(&p, to)
		end = p.next()
	}
	tree.seek(&p, from)
	for n := p.next(); n != end; n = p.next() {
		c, _ := n.at(o.edition)
		sum += int64(c.gained)
	}
	return sum
}

// all yields a bucket's changes in key order.
func (o *overlay) all(b Bucket) iter.Seq[change] {
	return func(yield func(change) bool) {
		c := o.seek(b, nil)
		for c.key != nil && yield(c.change) {
			c.advance()
		}
	}
}

// len returns the number of a bucket's changes.
func (o *overlay) len(b Bucket) int { return int(o.counts[b]) }
