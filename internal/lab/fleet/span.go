package fleet

import (
	"bytes"

	"github.com/swapline/swapline/internal/lab/dataset"
)

// broadcastID stands for broadcastKey wherever keys go by number.
const broadcastID = -1

var broadcastKey = []byte(dataset.Prefix + "broadcast")

// keyspace is what one shard knows of the store's keys. It owns the groups whose number is index modulo count.
type keyspace struct {
	data         dataset.Dataset
	index, count int
	keys         []keyState // of its groups, in order
	newest       int64      // the highest revision known to be committed
}

// span is one key, or the keys of some whole groups, by their numbers.
type span struct{ first, count int }

func oneKey(id int) span { return span{id, 1} }

func (s *keyspace) groups(first, count int) span {
	return span{first * s.data.KeysPerGroup, count * s.data.KeysPerGroup}
}

func (p span) has(id int) bool { return id >= p.first && id < p.first+p.count }

// bounds is the span as a request gives it.
func (s *keyspace) bounds(p span) (key, end []byte) {
	if p.count == 1 {
		return s.name(p.first), nil
	}
	return s.data.Span(p.first/s.data.KeysPerGroup, p.count/s.data.KeysPerGroup)
}

func (s *keyspace) name(id int) []byte {
	if id == broadcastID {
		return broadcastKey
	}
	return s.data.Key(id)
}

func (s *keyspace) isNamed(id int, name []byte) bool {
	if id == broadcastID {
		return bytes.Equal(name, broadcastKey)
	}
	return s.data.IsKey(name, id)
}

// key finds the state of a key, or is nil if the key is not this shard's.
func (s *keyspace) key(id int) *keyState {
	each := s.data.KeysPerGroup
	if id == broadcastID || id/each%s.count != s.index {
		return nil
	}
	return &s.keys[id/each/s.count*each+id%each]
}

// keyID is the number in the dataset of the shard's key with that index.
func (s *keyspace) keyID(local int) int {
	each := s.data.KeysPerGroup
	return (local/each*s.count+s.index)*each + local%each
}

// owns reports whether the shard alone writes all of the span.
func (s *keyspace) owns(p span) bool { return p.count <= s.data.KeysPerGroup && s.key(p.first) != nil }

// portion is this shard's part of a count that the whole fleet shares.
func (s *keyspace) portion(count int) int { return (count + s.count - 1 - s.index) / s.count }

// groupsWith is how many groups have about that many keys.
func (s *keyspace) groupsWith(keys int) int {
	return min(max(keys/s.data.KeysPerGroup, 1), s.data.Groups)
}
