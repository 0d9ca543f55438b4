package backend

import (
	"bytes"
	"runtime/debug"
	"slices"
)

// mergeSize is the size up to which bbolt merges a leaf with its sibling.
const mergeSize = int(pageSize * appendFill / 2)

// A tally is the garbage in each leaf, in bytes. It only says where to look, so
// it may be wrong either way. A restart or a swap loses it, so a leaf that has
// none is counted when its first garbage turns up.
type tally []int32

func (t *tally) of(leaf node) *int32 {
	id := int(order.Uint64(leaf))
	if id >= len(*t) {
		*t = append(*t, make(tally, id+1-len(*t))...)
	}
	return &(*t)[id]
}

// Thin deletes garbage from a bucket that only grows at its end, but only where
// that frees a page: to delete one entry from a leaf otherwise rewrites the leaf
// and gains no room. It looks at the leaves that hold the known garbage, which
// it sorts, and asks isGarbage about their other entries and their siblings'.
//
// The file keeps no record of what is spared. The caller must report Unfinished
// until it has found that again and deleted it.
func (s *Sweep) Thin(b Bucket, known [][]byte, isGarbage func(key, value []byte) (bool, error)) (err error) {
	defer s.base.file.report(&err)
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	slices.SortFunc(known, bytes.Compare)
	t := thinning{Sweep: s, bucket: b, known: known, isGarbage: isGarbage}
	for rest := known; len(rest) > 0 && err == nil; {
		leaf, end := s.base.leafFor(s.base.roots[b], rest[0])
		found := 0
		for ; len(rest) > 0 && (end == nil || bytes.Compare(rest[0], end) < 0); rest = rest[1:] {
			found += t.weigh(leaf, rest[0])
		}
		if found > 0 {
			tallied := s.tally.of(leaf)
			uncounted := *tallied == 0
			*tallied += int32(found)
			err = t.thin(leaf, uncounted)
		}
	}
	return err
}

type thinning struct {
	*Sweep
	bucket    Bucket
	known     [][]byte
	isGarbage func(key, value []byte) (bool, error)
}

// weigh returns the room that a key takes in its leaf. If it is still on its way
// there, it is deleted, which costs nothing.
func (t *thinning) weigh(leaf node, key []byte) int {
	_, unwritten := t.lower.get(t.bucket, key)
	if deferred, _ := t.base.get(t.bucket.deferred(), key); unwritten || deferred != nil {
		t.Delete(t.bucket, key)
	}
	if i := leaf.after(key) - 1; i >= 0 && bytes.Equal(leaf.key(i), key) && !t.deleted(key) {
		return leaf.entrySize(i)
	}
	return 0
}

func (t *thinning) deleted(key []byte) bool {
	c, ok := t.upper.get(t.bucket, key)
	return ok && c.value == nil
}

// thin deletes all the garbage of a leaf, and of the sibling that it will merge
// with, or none. It checks the tally one leaf at a time, since that is dear.
func (t *thinning) thin(leaf node, recount bool) error {
	if !recount && t.plan(leaf) == nil {
		return nil
	}
	garbage, err := t.count(leaf, nil)
	if leaves := t.plan(leaf); err == nil && len(leaves) == 2 {
		garbage, err = t.count(leaves[1], garbage)
	}
	leaves := t.plan(leaf)
	if err != nil || leaves == nil {
		return err
	}
	for _, key := range garbage {
		t.Delete(t.bucket, key)
	}
	for _, leaf := range leaves {
		*t.tally.of(leaf) = 0 // for the page's next use
	}
	return nil
}

// plan returns the leaves to clear of garbage, if by the tally that frees a page:
// the leaf itself, and then any sibling that it will merge with.
func (t *thinning) plan(leaf node) []node {
	live := t.live(leaf)
	if live <= 0 {
		return []node{leaf}
	}
	leaves, room := []node{leaf}, len(leaf)
	if pageHeaderSize+live <= mergeSize {
		if sibling := t.base.sibling(t.base.roots[t.bucket], leaf.key(0)); sibling != nil {
			leaves, room, live = append(leaves, sibling), room+len(sibling), live+t.live(sibling)
		}
	}
	if pageHeaderSize+live > room-pageSize {
		return nil
	}
	return leaves
}

// live returns the bytes of a leaf's entries that are not tallied as garbage.
func (t *thinning) live(leaf node) int {
	last := leaf.count() - 1
	size := last*elementSize + leaf.field(last, 4) + len(leaf.key(last)) + len(leaf.value(last))
	return size - int(*t.tally.of(leaf))
}

// count corrects a leaf's tally, and appends the keys of its garbage.
func (t *thinning) count(leaf node, garbage [][]byte) (_ [][]byte, err error) {
	size := 0
	for i := range leaf.count() {
		key := leaf.key(i)
		_, dead := slices.BinarySearchFunc(t.known, key, bytes.Compare)
		if dead = dead || t.deleted(key); !dead {
			_, value, _ := leaf.entry(t.bucket, i)
			if dead, err = t.isGarbage(key, value); err != nil {
				return nil, err
			}
		}
		if dead {
			garbage, size = append(garbage, key), size+leaf.entrySize(i)
		}
	}
	*t.tally.of(leaf) = int32(size)
	return garbage, nil
}

func (n node) entrySize(i int) int { return elementSize + len(n.key(i)) + len(n.value(i)) }

// sibling returns the leaf that bbolt would merge key's leaf with: the one
// before it under the same branch, or for the first the one after. It is nil for
// the only leaf.
func (p *pages) sibling(root node, key []byte) node {
	for n, depth := root, 0; !n.isLeaf() && n.count() > 1; depth++ {
		i := max(n.after(key), 1) - 1
		child := p.descend(n, i, depth)
		switch {
		case !child.isLeaf():
			n = child
		case i == 0:
			return p.descend(n, 1, depth)
		default:
			return p.descend(n, i-1, depth)
		}
	}
	return nil
}
