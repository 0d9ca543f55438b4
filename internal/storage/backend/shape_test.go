package backend

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// page.go takes for damage some shapes that bbolt's format allows and its writer
// never makes: an empty page, an empty bucket that is not inline, and a branch
// key that is not its child's first. Merges are where one would come from, so
// this grows deep trees and empties them, verifying every commit.
func TestBboltLeavesOnlyShapesThatTheReaderAccepts(t *testing.T) {
	const keys = 600
	r := newReplica(t)
	rng := rand.New(rand.NewPCG(1, 0))
	commit := func(ids []int, write func(*Batch, []byte)) {
		batch := r.Begin()
		for _, id := range ids {
			// A branch has room for only a few keys this long.
			write(batch, append(fmt.Appendf(nil, "%04d", id), make([]byte, id%7*1000)...))
		}
		batch.SetMark(Mark{Index: batch.Mark().Index + 1})
		batch.Publish()
		r.image()
	}
	for round := range 12 {
		ids := rng.Perm(keys)
		commit(ids, func(b *Batch, key []byte) { b.Put(modelBucket(0), key, nil) })
		if round%2 == 0 { // whole subtrees at a time, from some place in the tree
			start := rng.IntN(keys)
			for i := range ids {
				ids[i] = (start + i) % keys
			}
		}
		for len(ids) > 0 {
			n := 1 + rng.IntN(len(ids))
			commit(ids[:n], func(b *Batch, key []byte) { b.Delete(modelBucket(0), key) })
			ids = ids[n:]
		}
	}
}
