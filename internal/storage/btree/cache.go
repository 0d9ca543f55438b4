package btree

import (
	"math/bits"
	"sync/atomic"
)

// A Cache keeps pages and tables that have been checked. Files share one, so a
// second file takes no more memory. It has no locks.
//
// A key belongs to one set of a few slots. Each use gives a block some credit. When the
// cache is over its limit, a hand goes round the slots and takes one from each, and drops
// the blocks that have none left.
type Cache struct {
	slots []cacheSlot
	limit int64
	files atomic.Uint64

	_     [64]byte // readers never touch what follows
	bytes atomic.Int64
	hand  atomic.Uint64
}

const (
	cacheWays = 4 // a set fills one line of the processor's cache
	// bytesPerSlot leaves most slots empty, so that sets are seldom full.
	bytesPerSlot = 1024

	// Leaves go first. Reading one again needs a table, and the others are larger or serve more keys.
	leafCredit, fullCredit = 2, 8
)

func (k blockKind) credit() uint32 {
	if k == leafBlock {
		return leafCredit
	}
	return fullCredit
}

type cacheKey struct{ file, block uint64 }

func (k cacheKey) hash() uint64 {
	high, low := bits.Mul64(k.block^k.file<<44, 0x9E3779B97F4A7C15)
	return high ^ low
}

type cacheSlot struct {
	tag    atomic.Uint32 // spares a look at blocks that do not match
	credit atomic.Uint32
	block  atomic.Pointer[block]
}

// NewCache returns a cache of about limit bytes at most.
func NewCache(limit int64) *Cache {
	return &Cache{slots: make([]cacheSlot, cacheWays<<bits.Len64(uint64(limit/bytesPerSlot/cacheWays/2))), limit: limit}
}

// Size returns the bytes in the cache.
func (c *Cache) Size() int64 { return c.bytes.Load() }

// Age sends the hand round once, or until only keep bytes are left. If that is done every few
// seconds, the cache is larger than keep only while the load uses what it holds.
func (c *Cache) Age(keep int64) { c.turnHand(1, keep) }

func (c *Cache) turnHand(laps int, keep int64) {
	for steps := laps * len(c.slots); steps > 0 && c.bytes.Load() > keep; steps-- {
		slot := &c.slots[c.hand.Add(1)&uint64(len(c.slots)-1)]
		b := slot.block.Load()
		if b == nil {
			continue
		}
		if credit := slot.credit.Load(); credit > 0 {
			slot.credit.Store(credit - 1)
		} else {
			c.evict(slot, b)
		}
	}
}

func (c *Cache) set(key cacheKey) (set []cacheSlot, tag uint32) {
	hash := key.hash()
	return c.slots[hash*cacheWays&uint64(len(c.slots)-1):][:cacheWays], uint32(hash >> 32)
}

// find returns a block, or nil, and does not count that as a use.
func (c *Cache) find(key cacheKey) (*cacheSlot, *block) {
	set, tag := c.set(key)
	for i := range set {
		if set[i].tag.Load() == tag {
			if b := set[i].block.Load(); b != nil && b.key == key {
				return &set[i], b
			}
		}
	}
	return nil, nil
}

// guess is find without a look at the block, which may be another.
func (c *Cache) guess(key cacheKey) *block {
	set, tag := c.set(key)
	for i := range set {
		if set[i].tag.Load() == tag {
			return set[i].block.Load()
		}
	}
	return nil
}

func (c *Cache) get(key cacheKey) *block {
	slot, b := c.find(key)
	if b != nil && slot.credit.Load() != b.kind.credit() {
		slot.credit.Store(b.kind.credit())
	}
	return b
}

// put keeps a copy of data, and returns it.
func (c *Cache) put(key cacheKey, kind blockKind, data []byte) *block {
	set, tag := c.set(key)
	slot := &set[tag%cacheWays]
	for i := range set {
		if set[i].block.Load() == nil || set[i].tag.Load() == tag {
			slot = &set[i]
			break
		} else if set[i].credit.Load() < slot.credit.Load() {
			slot = &set[i]
		}
	}
	b := newBlock(key, kind, data)
	slot.tag.Store(tag)
	slot.credit.Store(kind.credit())
	c.bytes.Add(b.size() - slot.block.Swap(b).size())
	c.turnHand(fullCredit+1, c.limit)
	return b
}

func (c *Cache) drop(key cacheKey) {
	if slot, b := c.find(key); b != nil {
		c.evict(slot, b)
	}
}

func (c *Cache) dropFile(file uint64) {
	for i := range c.slots {
		if b := c.slots[i].block.Load(); b != nil && b.key.file == file {
			c.evict(&c.slots[i], b)
		}
	}
}

func (c *Cache) evict(slot *cacheSlot, b *block) {
	if slot.block.CompareAndSwap(b, nil) {
		c.bytes.Add(-b.size())
	}
}
