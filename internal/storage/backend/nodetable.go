package backend

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

// leastSlots is the size of a new list's table.
const leastSlots = 32

// A nodeTable finds the nodes of a skipList by their keys. Its length is a power of two. The slots hold
// the hashes, so that neither a probe nor growth reads another key's node, which is seldom in the processor's cache.
type nodeTable []slot

type slot struct {
	hash atomic.Uint64 // zero until node is set
	node *node
}

var keySeed = maphash.MakeSeed()

// hashKey never returns zero.
func hashKey(key []byte) uint64 { return max(maphash.Bytes(keySeed, key), 1) }

func (t nodeTable) at(i uint64) *slot { return &t[i&uint64(len(t)-1)] }

// find returns a key's node, or nil.
func (t nodeTable) find(key []byte, hash uint64) *node {
	for i := hash; ; i++ {
		s := t.at(i)
		if held := s.hash.Load(); held == 0 {
			return nil
		} else if held == hash && bytes.Equal(s.node.key, key) {
			return s.node
		}
	}
}

func (t nodeTable) place(n *node, hash uint64) {
	i := hash
	for t.at(i).hash.Load() != 0 {
		i++
	}
	t.at(i).node = n
	t.at(i).hash.Store(hash)
}

// holds reports whether so many nodes leave probes short.
func (t nodeTable) holds(count int64) bool { return 4*count <= 3*int64(len(t)) }

func (t nodeTable) doubled() nodeTable {
	larger := make(nodeTable, 2*len(t))
	for i := range t {
		if hash := t[i].hash.Load(); hash != 0 {
			larger.place(t[i].node, hash)
		}
	}
	return larger
}
