package backend

import (
	"bytes"
	"runtime/debug"
	"slices"
)

// A commit rewrites a whole leaf for each change in it. In a large bucket, a
// second of scattered writes finds a leaf for almost every one of them. So a
// small change that is nearly alone in its leaf goes to the bucket's deferred
// twin, where hundreds share a page, until its leaf has gathered enough others.
//
// Readers look in the twin first. It holds only puts: a commit that writes or
// deletes a key in the bucket itself also removes that key from the twin.

// deferredBytes is how much may wait for one leaf: about eight index entries.
// More would save more leaves, but most commits rewrite all of the twin.
const deferredBytes = pageSize / 24

// deferred returns the twin of a caller's bucket.
func (b Bucket) deferred() Bucket { return b + callerBuckets }

// writes are what one commit does to each bucket, in key order and each key once.
type writes [bucketCount][]change

func (w *writes) empty() bool {
	return !slices.ContainsFunc(w[:], func(c []change) bool { return len(c) > 0 })
}

// A leafChange is what is new for the keys of one leaf, and what was waiting for it.
type leafChange struct {
	fresh, waiting []change
	all            []change // both
}

// arrange returns the writes that store changes, and then removals, on top of t.
// They refer to t's pages. Nothing is deferred in a bucket unless that saves
// rewriting at least minSaved leaves.
func (t *tree) arrange(changes, removals *overlay, minSaved int) (w writes, err error) {
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	for b := range Bucket(callerBuckets) {
		leaves := t.byLeaf(b, merge(changes.list(b), removals.list(b)))
		saved := 0
		for _, leaf := range leaves {
			if leaf.canWait() {
				saved++
			}
		}
		for _, leaf := range leaves {
			if saved >= minSaved && leaf.canWait() {
				w[b.deferred()] = append(w[b.deferred()], leaf.fresh...)
				continue
			}
			w[b] = append(w[b], leaf.all...)
			for _, c := range leaf.waiting {
				w[b.deferred()] = append(w[b.deferred()], change{key: c.key})
			}
		}
	}
	return w, nil
}

func (l leafChange) canWait() bool {
	size := 0
	for _, c := range l.all {
		if size += elementSize + len(c.key) + len(c.value) + checksumSize; c.value == nil || size > deferredBytes {
			return false
		}
	}
	return true
}

// byLeaf divides a bucket's changes, which are in order, among its leaves.
func (t *tree) byLeaf(b Bucket, changes []change) (leaves []leafChange) {
	_, second := t.leafFor(t.roots[b], nil)
	twin := cursor{tree: t, bucket: b.deferred()}
	for len(changes) > 0 {
		leaf, end := t.leafFor(t.roots[b], changes[0].key)
		inLeaf := func(key []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }
		count := 1
		for count < len(changes) && inLeaf(changes[count].key) {
			count++
		}
		var start []byte // the first leaf also takes the keys before its own
		if !bytes.Equal(end, second) {
			start = leaf.key(0)
		}
		l := leafChange{fresh: changes[:count]}
		for twin.seek(start); twin.key != nil && inLeaf(twin.key); twin.next() {
			l.waiting = append(l.waiting, change{twin.key, twin.value})
		}
		l.all = merge(l.waiting, l.fresh)
		leaves, changes = append(leaves, l), changes[count:]
	}
	return leaves
}

// merge joins two lists of changes that are in key order. The newer hide the older.
func merge(older, newer []change) []change {
	if len(older) == 0 {
		return newer
	}
	merged := make([]change, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		sign := bytes.Compare(older[0].key, newer[0].key)
		if sign < 0 {
			merged = append(merged, older[0])
		} else {
			merged, newer = append(merged, newer[0]), newer[1:]
		}
		if sign <= 0 {
			older = older[1:]
		}
	}
	return append(append(merged, older...), newer...)
}
