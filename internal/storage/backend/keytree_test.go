package backend

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// Readers check what had been added when they began, while more is.
func TestAKeyTreeKeepsItsKeysInOrder(t *testing.T) {
	for name, keyOf := range map[string]func(r *rand.Rand, i int) []byte{
		"ascending":  func(_ *rand.Rand, i int) []byte { return binary.BigEndian.AppendUint32(make([]byte, 8), uint32(i)) },
		"descending": func(_ *rand.Rand, i int) []byte { return fmt.Appendf(nil, "a long prefix %06d", 999_999-i) },
		"paths": func(r *rand.Rand, _ int) []byte {
			return fmt.Appendf(nil, "/registry/%d/namespace-%d/pod-%x", r.IntN(3), r.IntN(40), r.IntN(200))
		},
		"zeros and prefixes of each other": func(r *rand.Rand, _ int) []byte {
			key := make([]byte, 1+r.IntN(40))
			for range r.IntN(4) {
				key[r.IntN(len(key))] = byte(r.IntN(2)) * 255
			}
			return key
		},
	} {
		t.Run(name, func(t *testing.T) {
			random, tree, nodes := rand.New(rand.NewPCG(1, 2)), newKeyTree(), map[string]*node{}
			var added []*node
			var readers sync.WaitGroup
			for i := range 20_000 {
				fresh := &node{key: keyOf(random, i)}
				if nodes[string(fresh.key)] == nil {
					nodes[string(fresh.key)], added = fresh, append(added, fresh)
				}
				if tree.findOrAdd(fresh) != nodes[string(fresh.key)] {
					t.Fatalf("%q has the wrong node", fresh.key)
				}
				if i&(i+1) == 0 || i == 19_999 {
					held := slices.Clone(added)
					readers.Go(func() { checkKeyTree(t, tree, held) })
				}
			}
			readers.Wait()
		})
	}
}

func checkKeyTree(t *testing.T, tree *keyTree, held []*node) {
	slices.SortFunc(held, func(a, b *node) int { return bytes.Compare(a.key, b.key) })
	var walk, probe place
	tree.seek(&walk, nil)
	var last []byte
	for _, want := range held {
		for n := (*node)(nil); n != want; last = n.key {
			if n = walk.next(); n == nil || bytes.Compare(last, n.key) >= 0 {
				t.Errorf("after %q comes %v, on the way to %q", last, n, want.key)
				return
			}
		}
		if tree.find(want.key) != want || tree.seek(&probe, want.key) != want || probe.next() != want {
			t.Errorf("%q is not found", want.key)
			return
		}
		shorter := want.key[:len(want.key)/2]
		tree.seek(&probe, shorter)
		if n := probe.next(); bytes.Compare(n.key, shorter) < 0 || bytes.Compare(n.key, want.key) > 0 {
			t.Errorf("%q leads to %q, though there is %q", shorter, n.key, want.key)
			return
		}
	}
}
