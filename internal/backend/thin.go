package backend

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"slices"
)

const (
	// mergeSize is the size up to which bbolt merges a leaf with its sibling.
	mergeSize = int(pageSize * appendFill / 2)
	// surveyEvery is how many bytes of new garbage pay for one survey of a leaf,
	// on average. Without it, each small entry would cost a test of its hundred
	// neighbours.
	surveyEvery = pageSize / 16
)

// Thin deletes garbage from a bucket that only grows at its end, but only where
// that frees or merges a page: to delete one entry from a leaf that stays over
// half full rewrites the leaf and gains no room. It looks at the leaves that hold
// the known garbage, and asks isGarbage about their other entries.
//
// Thin keeps no record of what it spares. The caller must call Unfinished until
// it has found that again and deleted it.
func (s *Sweep) Thin(b Bucket, known [][]byte, isGarbage func(key, value []byte) (bool, error)) (err error) {
	defer s.base.file.report(&err)
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	slices.SortFunc(known, bytes.Compare)
	t := thinning{Sweep: s, bucket: b, known: known, isGarbage: isGarbage}
	for rest := known; len(rest) > 0 && err == nil; {
		if _, unwritten := s.lower.get(b, rest[0]); unwritten {
			s.Delete(b, rest[0])
			rest = rest[1:]
			continue
		}
		leaf, _ := s.base.leafFor(s.base.roots[b], rest[0])
		var found int
		if found, rest = t.weigh(leaf, rest); found > rand.IntN(surveyEvery) {
			err = t.thin(leaf)
		}
	}
	return err
}

type thinning struct {
	*Sweep
	bucket    Bucket
	known     [][]byte // in order
	isGarbage func(key, value []byte) (bool, error)
}

// weigh returns the room that the first of keys, and any others that belong in
// its leaf, take there, and the keys after those.
func (t *thinning) weigh(leaf node, keys [][]byte) (size int, rest [][]byte) {
	for taken, key := range keys {
		i := leaf.after(key) - 1
		if i >= 0 && bytes.Equal(leaf.key(i), key) {
			size += leaf.entrySize(i)
		} else if taken > 0 && i == leaf.count()-1 {
			return size, keys[taken:]
		}
	}
	return size, nil
}

// thin deletes all of a leaf's garbage or none of it. If the leaf will be
// merged, its sibling is rewritten too, so that one's garbage goes as well.
func (t *thinning) thin(leaf node) error {
	limit := max(mergeSize, len(leaf)-pageSize) // or it loses an overflow page
	own, err := t.survey(leaf, limit)
	if err != nil || own.live > limit {
		return err
	}
	var other survey
	if sibling := t.base.sibling(t.base.roots[t.bucket], leaf.key(0)); sibling != nil && own.merges() {
		if other, err = t.survey(sibling, len(sibling)); err != nil {
			return err
		}
		if len(leaf) == pageSize && own.live+other.live > pageSize {
			return nil
		}
	}
	for _, key := range append(own.garbage, other.garbage...) {
		t.Delete(t.bucket, key)
	}
	return nil
}

// A survey divides a leaf into what must stay and what can go.
type survey struct {
	live, dead int // bytes; live includes the page's header
	garbage    [][]byte
}

func (s survey) merges() bool { return s.live > pageHeaderSize && s.live <= mergeSize }

// survey stops once over limit bytes are live.
func (t *thinning) survey(leaf node, limit int) (s survey, err error) {
	s.live = pageHeaderSize
	for i := 0; i < leaf.count() && s.live <= limit; i++ {
		key := leaf.key(i)
		if _, deleted := t.upper.get(t.bucket, key); deleted {
			continue
		}
		_, garbage := slices.BinarySearchFunc(t.known, key, bytes.Compare)
		if !garbage {
			_, value, _ := leaf.entry(t.bucket, i)
			if garbage, err = t.isGarbage(key, value); err != nil {
				return s, err
			}
		}
		if garbage {
			s.garbage, s.dead = append(s.garbage, key), s.dead+leaf.entrySize(i)
		} else {
			s.live += leaf.entrySize(i)
		}
	}
	return s, nil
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
