package btree

import (
	"math/bits"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
)

// A Cache keeps pages and tables that have been checked. Files share one, so a
// second file takes no more memory. It has no locks.
//
// A key belongs to one set of a few slots. When the cache is over its limit, a
// hand goes round the slots, and drops the blocks that nobody has used since it
// last passed.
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
)

type cacheKey struct{ file, block uint64 }

func (k cacheKey) hash() uint64 {
	high, low := bits.Mul64(k.block^k.file<<44, 0x9E3779B97F4A7C15)
	return high ^ low
}

type cacheSlot struct {
	hash  atomic.Uint64 // spares a look at blocks that do not match
	block atomic.Pointer[cachedBlock]
}

type cachedBlock struct {
	key  cacheKey
	data []byte
	used atomic.Bool
}

// NewCache returns a cache of about limit bytes.
func NewCache(limit int64) *Cache {
	return &Cache{slots: make([]cacheSlot, cacheWays<<bits.Len64(uint64(limit/bytesPerSlot/cacheWays/2))), limit: limit}
}

// Size returns the bytes in the cache.
func (c *Cache) Size() int64 { return c.bytes.Load() }

func (c *Cache) set(hash uint64) []cacheSlot {
	return c.slots[hash*cacheWays&uint64(len(c.slots)-1):][:cacheWays]
}

func (c *Cache) find(key cacheKey) (*cacheSlot, *cachedBlock) {
	hash := key.hash()
	set := c.set(hash)
	for i := range set {
		if set[i].hash.Load() == hash {
			if b := set[i].block.Load(); b != nil && b.key == key {
				return &set[i], b
			}
		}
	}
	return nil, nil
}

func (c *Cache) get(key cacheKey) []byte {
	_, b := c.find(key)
	if b == nil {
		return nil
	}
	if !b.used.Load() {
		b.used.Store(true)
	}
	return b.data
}

// prefetchSteps is how many reads of memory, each after the last, lead to a page's offsets.
const prefetchSteps = 3

// prefetch asks for the memory of one of those steps.
func (c *Cache) prefetch(key cacheKey, step int) {
	const pageStart = 192
	hash := key.hash()
	set := c.set(hash)
	if step == 0 {
		memory.Prefetch(&set[0])
		return
	}
	for i := range set {
		if set[i].hash.Load() != hash {
			continue
		}
		if b := set[i].block.Load(); step == 1 {
			memory.PrefetchWhole(b)
		} else if b != nil {
			memory.PrefetchBytes(b.data[:min(len(b.data), pageStart)])
		}
	}
}

// put keeps data, which must never change again.
func (c *Cache) put(key cacheKey, data []byte) {
	hash := key.hash()
	set := c.set(hash)
	slot := &set[hash>>62]
	for i := range set {
		if b := set[i].block.Load(); b == nil || b.key == key {
			slot = &set[i]
			break
		} else if !b.used.Load() {
			slot = &set[i]
		}
	}
	b := &cachedBlock{key: key, data: data}
	b.used.Store(true)
	slot.hash.Store(hash)
	c.bytes.Add(b.size() - slot.block.Swap(b).size())
	for range 2 * len(c.slots) {
		if c.bytes.Load() <= c.limit {
			return
		}
		slot := &c.slots[c.hand.Add(1)&uint64(len(c.slots)-1)]
		if b := slot.block.Load(); b != nil && !b.used.Swap(false) {
			c.evict(slot, b)
		}
	}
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

func (c *Cache) evict(slot *cacheSlot, b *cachedBlock) {
	if slot.block.CompareAndSwap(b, nil) {
		c.bytes.Add(-b.size())
	}
}

func (b *cachedBlock) size() int64 {
	if b == nil {
		return 0
	}
	return int64(cap(b.data))
}
