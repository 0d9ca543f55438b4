package format2

import (
	"bytes"
	"hash/crc32"
)

const checksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// entry returns element i of a leaf of a bucket, checked against the checksum
// after its value. That covers the bucket, the key, where the key ends, and the value.
func (n node) entry(bucket, i int) (key, value []byte, sum uint32) {
	key, stored := n.key(i), n.value(i)
	if size := len(stored) - checksumSize; size >= 0 {
		value, sum = stored[:size:size], order.Uint32(stored[size:])
		if crc32.Update(crc32.Update(uint32(len(key)<<8|bucket), castagnoli, key), castagnoli, value) == sum {
			return key, value, sum
		}
	}
	panic(damaged("entry %d of page %d fails its checksum", i, order.Uint64(n)))
}

// A cursor walks one bucket in key order. Its key is nil past the end. Its
// methods panic with damage.
type cursor struct {
	file   *File
	bucket int

	leaf     node
	index    int
	nextLeaf []byte // the first key after leaf

	key, value []byte
	sum        uint32
}

// seek returns a cursor on the first entry at or after key.
func (f *File) seek(bucket int, key []byte) cursor {
	c := cursor{file: f, bucket: bucket}
	c.leaf, c.nextLeaf = f.pages.leafFor(f.roots[bucket], key)
	if c.index = c.leaf.after(key) - 1; c.index >= 0 {
		if c.key, c.value, c.sum = c.leaf.entry(bucket, c.index); bytes.Equal(c.key, key) {
			return c
		}
	}
	c.next()
	return c
}

func (c *cursor) next() {
	if c.index++; c.index == c.leaf.count() {
		first := c.nextLeaf
		if first == nil {
			c.key, c.value, c.sum = nil, nil, 0
			return
		}
		c.leaf, c.nextLeaf = c.file.pages.leafFor(c.file.roots[c.bucket], first)
		if c.index = 0; !bytes.Equal(c.leaf.key(0), first) {
			panic(damaged("page %d is out of order", order.Uint64(c.leaf)))
		}
	}
	before := c.key
	if c.key, c.value, c.sum = c.leaf.entry(c.bucket, c.index); bytes.Compare(c.key, before) <= 0 {
		panic(damaged("page %d is out of order", order.Uint64(c.leaf)))
	}
}
