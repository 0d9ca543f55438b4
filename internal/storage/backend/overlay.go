package backend

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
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
	weight     uint32
	// gained is how many more entries have a weight with this change than without the overlay: -1, 0 or 1.
	gained int8
}

// An overlay holds changes that are not in the file. It is written by one
// goroutine, and never again once it has been shared.
//
// A fork is the next edition of the same lists. It adds versions to them, which
// earlier editions pass over, so a batch copies nothing.
type overlay struct {
	lists   [buckets]*skipList
	edition uint32
	bytes   int
	series  *series // nil while there are no changes
}

// A series is what the editions of an overlay have in common.
type series struct {
	filter filter
	// latest is the edition of the last fork, and touched the nodes that have a version of it.
	latest  uint32
	touched []*node
}

// A filter has a bit set for each key in an overlay, so that most reads of other
// keys skip the lists. The bits of later editions only cost an earlier one a lookup.
type filter [4096]atomic.Uint64

func (f *filter) bits(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[hash>>40%uint64(len(f))], 1<<(hash>>58) | 1<<(hash>>52%64)
}

// noChanges is the empty overlay.
var noChanges = &overlay{}

// fork returns an overlay to write to. Any earlier fork of o must have been
// abandoned, and its changes are taken back.
func (o *overlay) fork() *overlay {
	if s := o.series; s != nil {
		switch s.latest {
		case o.edition:
		case o.edition + 1:
			for _, n := range s.touched {
				n.newest.Store(n.newest.Load().older)
			}
		default:
			panic("backend: a fork of an overlay that has been superseded")
		}
		s.latest, s.touched = o.edition+1, s.touched[:0]
	}
	return &overlay{lists: o.lists, edition: o.edition + 1, bytes: o.bytes, series: o.series}
}

func (o *overlay) set(b Bucket, c change) {
	if len(c.key) == 0 || len(c.key) > MaxKeySize || b == Records && len(c.key) != RecordKeySize {
		panic(fmt.Sprintf("backend: a key of %d bytes", len(c.key)))
	}
	if o.series == nil {
		o.series = &series{latest: o.edition}
	}
	if o.lists[b] == nil {
		o.lists[b] = newSkipList()
	}
	var v *version
	hash := hashKey(c.key)
	n := o.find(b, c.key, hash)
	if n == nil {
		word, mask := o.series.filter.bits(hash)
		word.Or(mask)
		n = o.lists[b].add(c.key, hash)
		v = &n.first
	} else {
		v = new(version)
	}
	old := n.newest.Load()
	*v = version{value: c.value, older: old, edition: o.edition, weight: c.weight, gained: c.gained}
	if old == nil {
		o.bytes += len(c.key) + len(c.value) + entryOverhead
	} else {
		o.bytes += len(c.value) + versionOverhead
		v.gained += old.gained
	}
	if old != nil && old.edition == o.edition {
		v.older = old.older // no other edition has seen old
	} else {
		o.series.touched = append(o.series.touched, n)
	}
	n.newest.Store(v)
}

// find returns the node of a key that some edition has changed, or nil. The bucket must have a list.
func (o *overlay) find(b Bucket, key []byte, hash uint64) *node {
	if word, mask := o.series.filter.bits(hash); word.Load()&mask != mask {
		return nil
	}
	return o.lists[b].table.Load().find(key, hash)
}

func (o *overlay) get(b Bucket, key []byte) (change, bool) {
	if o.lists[b] != nil {
		if n := o.find(b, key, hashKey(key)); n != nil {
			return n.at(o.edition)
		}
	}
	return change{}, false
}

// A cursor is one of a bucket's changes in an edition. Past the last, its key is nil.
type cursor struct {
	change
	node    *node
	edition uint32
}

// seek returns the first change at or after key.
func (o *overlay) seek(b Bucket, key []byte) cursor {
	c := cursor{edition: o.edition}
	if o.lists[b] != nil {
		c.moveTo(o.lists[b].seek(key, new([maxHeight]*node)))
	}
	return c
}

func (c *cursor) advance() { c.moveTo(c.node.next.Load()) }

// moveTo passes over the nodes that only other editions have changed.
func (c *cursor) moveTo(n *node) {
	for c.node, c.change = n, (change{}); c.node != nil; c.node = c.node.next.Load() {
		var changed bool
		if c.change, changed = c.node.at(c.edition); changed {
			return
		}
	}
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
	list := o.lists[b]
	if list == nil || to != nil && bytes.Compare(from, to) >= 0 {
		return 0
	}
	// The walk reads no keys. Its end is found first, so that no node that is added meanwhile can put that before its start.
	var end *node
	if to != nil {
		end = list.seek(to, new([maxHeight]*node))
	}
	for n := list.seek(from, new([maxHeight]*node)); n != end; n = n.next.Load() {
		c, _ := n.at(o.edition)
		sum += int64(c.gained)
	}
	return sum
}

// all yields a bucket's changes in key order.
func (o *overlay) all(b Bucket) iter.Seq[change] {
	return func(yield func(change) bool) {
		for c := o.seek(b, nil); c.key != nil && yield(c.change); {
			c.advance()
		}
	}
}

// len returns at least the number of a bucket's changes.
func (o *overlay) len(b Bucket) int {
	if o.lists[b] == nil {
		return 0
	}
	return int(o.lists[b].count.Load())
}
