package backend

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// entryOverhead is about what an entry costs in memory beyond its own bytes.
const entryOverhead = 96

// A change sets a key, or deletes it if value is nil.
type change struct {
	key, value []byte
	weight     uint32
	// gained is how many more entries have a weight with this change than without the overlay: -1, 0 or 1.
	gained int8
}

type changeTree = btree.BTreeG[change]

func newChangeTree() *changeTree {
	// Each batch copies the nodes that it touches, so they are kept small.
	return btree.NewBTreeGOptions(func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 },
		btree.Options{Degree: 8, NoLocks: true})
}

// An overlay holds changes that are not in the file. It is written by one
// goroutine, and never again once it has been shared.
type overlay struct {
	trees   [buckets]*changeTree
	private uint16 // a bit for each tree that is no longer shared with the parent
	bytes   int
	filter  *filter // nil while there are no changes
	// ascending is set if most changes will come in key order.
	ascending bool
}

// A filter has a bit set for each key in an overlay, so that most reads of other
// keys skip the tree. An overlay shares it with its forks, whose extra bits only
// cost the older one a lookup.
type filter [4096]atomic.Uint64

var filterSeed = maphash.MakeSeed()

func (f *filter) bits(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(filterSeed, key)
	return &f[hash%uint64(len(f))], 1<<(hash>>58) | 1<<(hash>>52%64)
}

// noChanges is the empty overlay.
var noChanges = &overlay{}

// fork returns an overlay to write to, which shares o's nodes until it does.
func (o *overlay) fork() *overlay { return &overlay{trees: o.trees, bytes: o.bytes, filter: o.filter} }

func (o *overlay) set(b Bucket, c change) {
	if len(c.key) == 0 || len(c.key) > MaxKeySize || b == Records && len(c.key) != RecordKeySize {
		panic(fmt.Sprintf("backend: a key of %d bytes", len(c.key)))
	}
	if o.private&(1<<b) == 0 {
		o.private |= 1 << b
		if o.trees[b] == nil {
			o.trees[b] = newChangeTree()
		} else {
			o.trees[b] = o.trees[b].Copy()
		}
	}
	if o.filter == nil {
		o.filter = new(filter)
	}
	word, mask := o.filter.bits(c.key)
	word.Or(mask)
	var old change
	var replaced bool
	if b == Records || o.ascending {
		old, replaced = o.trees[b].Load(c) // which tries the end first
	} else {
		old, replaced = o.trees[b].Set(c)
	}
	if replaced {
		o.bytes += len(c.value) - len(old.value)
		if c.gained += old.gained; old.gained != 0 {
			o.trees[b].Set(c)
		}
	} else {
		o.bytes += len(c.key) + len(c.value) + entryOverhead
	}
}

func (o *overlay) get(b Bucket, key []byte) (change, bool) {
	if o.trees[b] == nil {
		return change{}, false
	}
	if word, mask := o.filter.bits(key); word.Load()&mask != mask {
		return change{}, false
	}
	return o.trees[b].Get(change{key: key})
}

// seek returns the first change after key, or at it if inclusive. Its key is
// nil if there is none.
func (o *overlay) seek(b Bucket, key []byte, inclusive bool) (found change) {
	if o.trees[b] != nil {
		o.trees[b].Ascend(change{key: key}, func(c change) bool {
			if !inclusive && bytes.Equal(c.key, key) {
				return true
			}
			found = c
			return false
		})
	}
	return found
}

// put is the change that sets key to value, which may be empty.
func put(key, value []byte) change {
	if value == nil {
		value = []byte{}
	}
	return change{key: key, value: slices.Clip(value)}
}

// gained returns how many more entries in [from, to) have a weight with the overlay than without.
func (o *overlay) gained(b Bucket, from, to []byte) (n int64) {
	if o.trees[b] != nil {
		o.trees[b].Ascend(change{key: from}, func(c change) bool {
			within := to == nil || bytes.Compare(c.key, to) < 0
			if within {
				n += int64(c.gained)
			}
			return within
		})
	}
	return n
}

// all yields a bucket's changes in key order.
func (o *overlay) all(b Bucket) iter.Seq[change] {
	return func(yield func(change) bool) {
		if o.trees[b] != nil {
			o.trees[b].Scan(yield)
		}
	}
}

func (o *overlay) len(b Bucket) int {
	if o.trees[b] == nil {
		return 0
	}
	return o.trees[b].Len()
}
