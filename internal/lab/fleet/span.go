package fleet

import (
	"bytes"

	"github.com/swapline/swapline/internal/lab/dataset"
)

// broadcastID stands for broadcastKey wherever keys go by number.
const broadcastID = -1

var broadcastKey = []byte(dataset.Prefix + "broadcast")

// span is one key, or the keys of some whole groups, by their numbers.
type span struct{ first, count int }

func oneKey(id int) span { return span{id, 1} }

func (s *shard) groups(first, count int) span {
	return span{first * s.Data.KeysPerGroup, count * s.Data.KeysPerGroup}
}

func (p span) has(id int) bool { return id >= p.first && id < p.first+p.count }

// bounds is the span as a request gives it.
func (s *shard) bounds(p span) (key, end []byte) {
	if p.count == 1 {
		return s.name(p.first), nil
	}
	return s.Data.Span(p.first/s.Data.KeysPerGroup, p.count/s.Data.KeysPerGroup)
}

func (s *shard) name(id int) []byte {
	if id == broadcastID {
		return broadcastKey
	}
	return s.Data.Key(id)
}

func (s *shard) isNamed(id int, name []byte) bool {
	if id == broadcastID {
		return bytes.Equal(name, broadcastKey)
	}
	return s.Data.IsKey(name, id)
}

// key finds the state of a key, or is nil if the key is not this shard's.
func (s *shard) key(id int) *keyState {
	each := s.Data.KeysPerGroup
	if id == broadcastID || id/each%s.count != s.index {
		return nil
	}
	return &s.keys[id/each/s.count*each+id%each]
}

// keyID is the number in the dataset of the shard's key with that index.
func (s *shard) keyID(local int) int {
	each := s.Data.KeysPerGroup
	return (local/each*s.count+s.index)*each + local%each
}

// owns reports whether the shard alone writes all of the span.
func (s *shard) owns(p span) bool { return p.count <= s.Data.KeysPerGroup && s.key(p.first) != nil }
