package btree

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/swapline/swapline/internal/memory"
)

// A block is a page or a table as the cache keeps it: this header, perhaps an index, and the
// bytes, all in one allocation that has no pointers. It never changes.
//
// A lookup in a large file is mostly waiting for memory, one miss after another, and a binary
// search of a page has about eight. So leaves and buffers have an index, which is a hash table of
// their keys. A slot has 16 bits: an entry's place plus one, and above that some bits of its hash.
type block struct {
	key       cacheKey
	allocated uint32
	length    uint32 // of the bytes
	slots     uint32 // in the index
	placeBits uint8
	kind      blockKind
}

const blockHeaderSize = int(unsafe.Sizeof(block{}))

type blockKind uint8

const (
	leafBlock blockKind = iota
	bufferBlock
	branchBlock
	tableBlock
)

var indexSeed = maphash.MakeSeed()

// A hashedKey is a key that is ready for any block's index.
type hashedKey struct {
	bytes []byte
	hash  uint64
}

func hashed(key []byte) hashedKey { return hashedKey{key, maphash.Bytes(indexSeed, key)} }

// newBlock copies data, which has been checked.
func newBlock(key cacheKey, kind blockKind, data []byte) *block {
	var p page
	if kind == leafBlock || kind == bufferBlock {
		p = parsePage(data)
	}
	slots := 0
	if p.count > 0 && p.count < math.MaxUint16 {
		slots = p.count + p.count/2 + 1
	}
	const alignment = 8
	whole := slices.Grow([]byte(nil), (blockHeaderSize+2*slots+len(data)+alignment)&^(alignment-1))
	b := (*block)(unsafe.Pointer(unsafe.SliceData(whole)))
	*b = block{key: key, allocated: uint32(cap(whole)), length: uint32(len(data)), slots: uint32(slots), kind: kind}
	copy(b.bytes(), data)
	if slots > 0 {
		b.fillIndex(&p)
	}
	return b
}

func (b *block) whole() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(b)), b.allocated) }

func (b *block) index() []uint16 {
	return unsafe.Slice((*uint16)(unsafe.Add(unsafe.Pointer(b), blockHeaderSize)), b.slots)
}

func (b *block) bytes() []byte {
	return b.whole()[blockHeaderSize+2*int(b.slots):][:b.length:b.length]
}

// page returns the page in a block. That of nil is empty.
func (b *block) page() page {
	if b == nil {
		return page{}
	}
	return parsePage(b.bytes())
}

func (b *block) size() int64 {
	if b == nil {
		return 0
	}
	return int64(b.allocated)
}

// home returns the first slot in which to look for a key, and the bits that its own has above the place.
func (b *block) home(key hashedKey) (slot int, mark uint16) {
	return int((key.hash >> 32) * uint64(b.slots) >> 32), uint16(key.hash) << b.placeBits
}

func (b *block) fillIndex(p *page) {
	const usualKey = 128
	b.placeBits = uint8(bits.Len(uint(p.count)))
	index, key := b.index(), append(make([]byte, 0, usualKey), p.prefix...)
	for i := range p.count {
		suffix, _ := p.cut(i)
		key = append(key[:len(p.prefix)], suffix...)
		slot, mark := b.home(hashed(key))
		for index[slot] != 0 {
			if slot++; slot == len(index) {
				slot = 0
			}
		}
		index[slot] = mark | uint16(i+1)
	}
}

// find returns a key's value in the page. A nil block has no keys.
func (b *block) find(key hashedKey) (value []byte, found bool) {
	if b == nil {
		return nil, false
	} else if b.slots == 0 {
		p := b.page()
		return p.find(key.bytes)
	}
	for slot, mark := b.home(key); ; {
		var place int
		if slot, place = b.probe(slot, mark); place < 0 {
			return nil, false
		}
		p := b.page()
		suffix, value := p.entry(place)
		if rest, ok := bytes.CutPrefix(key.bytes, p.prefix); ok && bytes.Equal(rest, suffix) {
			return value, true
		}
	}
}

// probe returns the place in the first slot from this one on that has a mark, or -1, and the slot after that.
func (b *block) probe(slot int, mark uint16) (next, place int) {
	index, places := b.index(), uint16(1)<<b.placeBits-1
	for ; ; slot++ {
		if slot == len(index) {
			slot = 0
		}
		if index[slot] == 0 || index[slot]&^places == mark {
			return slot + 1, int(index[slot]&places) - 1
		}
	}
}

// prefetchSearch asks the processor for what a search for a key begins with, so that those misses overlap.
func (b *block) prefetchSearch(key hashedKey) {
	const leafHead = 512 // about all that comes before the entries
	switch {
	case b == nil:
	case b.kind == leafBlock:
		memory.PrefetchBytes(b.whole()[:min(b.allocated, leafHead)])
	case b.kind == branchBlock:
		memory.PrefetchBytes(b.bytes()[:min(b.length, blockSize)])
	case b.slots > 0:
		slot, _ := b.home(key)
		memory.Prefetch(&b.index()[slot])
	}
}

// prefetchEntry asks for the entry that is likely to be a key's.
func (b *block) prefetchEntry(key hashedKey) {
	const usualEntry = 64
	if b == nil || b.slots == 0 {
		return
	}
	if _, place := b.probe(b.home(key)); place >= 0 {
		p := b.page()
		rest := p.body[p.offset(place):]
		memory.PrefetchBytes(rest[:min(len(rest), usualEntry)])
	}
}
