package backend

import (
	"bytes"
	"runtime/debug"
)

// bucketHeaderSize is what precedes an inline page in a bucket's record: the
// root page's ID (zero if inline) and a sequence number.
const bucketHeaderSize = 16

// A tree is the contents of a file at one commit. Its methods panic with
// damage; see catchDamage.
type tree struct {
	pages
	meta   meta
	header header
	roots  [bucketCount + 1]node
}

// loadTree finds the buckets and the header of the commit that m describes.
func loadTree(mapped []byte, m meta, cache *pageCache) (t tree, err error) {
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	t = tree{pages: pages{data: mapped[:m.size()], cache: cache}, meta: m}
	t.roots[headerBucket] = t.findRoot(headerBucket)
	raw, _ := t.get(headerBucket, headerKey)
	if t.header, err = decodeHeader(raw); err != nil {
		return t, err
	}
	for b := range Bucket(bucketCount) {
		t.roots[b] = t.findRoot(b)
	}
	return t, nil
}

func (t *tree) findRoot(b Bucket) node {
	leaf, _ := t.leafFor(t.rootPage(t.meta.Root), b.name())
	i := leaf.after(b.name()) - 1
	if i < 0 || !bytes.Equal(leaf.key(i), b.name()) || len(leaf.value(i)) < bucketHeaderSize {
		panic(damaged("bucket %d is missing, or this is not a Swapline state file", b))
	}
	record := leaf.value(i)
	if id := pageID(order.Uint64(record)); id != 0 {
		root := t.rootPage(id)
		if root.count() == 0 { // an empty bucket is always inline
			panic(damaged("page %d has lost its entries", id))
		}
		return root
	}
	root := asNode(record[bucketHeaderSize:])
	if !root.isLeaf() || (root.count() == 0 && len(root) != pageHeaderSize) {
		panic(damaged("bucket %d is broken", b))
	}
	return root
}

// rootPage brings all of a root into memory, since readers start there unchecked.
// After a reboot, this is also what finds the file cold before they do.
func (t *tree) rootPage(id pageID) node {
	root := t.page(id)
	t.cache.probe(root, 0)
	return asNode(root)
}

// get returns a key's value and checksum, or nil and zero.
func (t *tree) get(b Bucket, key []byte) (value []byte, sum uint32) {
	c := cursor{tree: t, bucket: b}
	if c.seek(key); bytes.Equal(c.key, key) {
		return c.value, c.sum
	}
	return nil, 0
}

// A cursor walks one bucket in key order. Its key is nil past the end.
type cursor struct {
	tree   *tree
	bucket Bucket

	leaf     node
	index    int
	nextLeaf []byte // the first key after leaf

	key, value []byte
	sum        uint32
}

// seek moves to the first entry at or after key. A damaged key can only lead a
// binary search to a place next to itself, so checking the entries on both
// sides proves that a key which was not found is absent.
func (c *cursor) seek(key []byte) {
	if !c.covers(key) {
		c.leaf, c.nextLeaf = c.tree.leafFor(c.tree.roots[c.bucket], key)
	}
	c.index = c.leaf.after(key) - 1
	if c.index >= 0 {
		c.key, c.value, c.sum = c.leaf.entry(c.bucket, c.index)
		if bytes.Equal(c.key, key) {
			return
		}
	}
	c.next()
}

// covers reports whether key belongs in the cursor's leaf, as is usual when
// keys are sought in order.
func (c *cursor) covers(key []byte) bool {
	return c.leaf != nil && c.leaf.count() > 0 && bytes.Compare(c.leaf.key(0), key) <= 0 &&
		(c.nextLeaf == nil || bytes.Compare(key, c.nextLeaf) < 0)
}

func (c *cursor) next() {
	if c.index++; c.index == c.leaf.count() {
		first := c.nextLeaf
		if first == nil {
			c.key, c.value, c.sum = nil, nil, 0
			return
		}
		c.leaf, c.nextLeaf = c.tree.leafFor(c.tree.roots[c.bucket], first)
		c.index = 0
		if !bytes.Equal(c.leaf.key(0), first) || bytes.Compare(first, c.key) <= 0 {
			panic(damaged("page %d is out of order", order.Uint64(c.leaf)))
		}
	}
	c.key, c.value, c.sum = c.leaf.entry(c.bucket, c.index)
}

// A position is a place in the order of all entries: by bucket, then by key.
// The zero position is the start.
type position struct {
	bucket Bucket
	key    []byte
}

func (p position) atEnd() bool { return p.bucket == bucketCount }

// passed reports whether an entry lies before p.
func (p position) passed(b Bucket, key []byte) bool {
	return b < p.bucket || (b == p.bucket && bytes.Compare(key, p.key) < 0)
}

// readFrom visits about limit bytes of entries, and returns where to go on.
// Long jobs take such steps, each on the newest commit, so as to pin none.
func (t *tree) readFrom(from position, limit int, visit func(*cursor)) (next position, err error) {
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	for ; !from.atEnd(); from = (position{bucket: from.bucket + 1}) {
		c := cursor{tree: t, bucket: from.bucket}
		for c.seek(from.key); c.key != nil; c.next() {
			if limit <= 0 {
				return position{c.bucket, bytes.Clone(c.key)}, nil
			}
			limit -= len(c.key) + len(c.value) + entryOverhead
			visit(&c)
		}
	}
	return from, nil
}
