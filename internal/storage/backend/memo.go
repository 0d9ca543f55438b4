package backend

import (
	"encoding/binary"

	"github.com/swapline/swapline/internal/memory"
)

// A memo has entries of a generation's published state that no batch has written since.
// So each is what any later batch would find, whichever batches were dropped meanwhile.
// It holds only keys that exist, and belongs to the applier.
type memo [buckets]struct {
	// wanted is set once an entry of the bucket has been recalled.
	wanted bool
	values memory.Table[shortValue]
}

const memoKeyBytes = 8

// A shortValue has room for any lease. One with an owner and a client takes up to 29 bytes.
type shortValue struct {
	size  uint8
	bytes [31]byte
}

func (m *memo) keep(b Bucket, key, value []byte) {
	var v shortValue
	if len(key) != memoKeyBytes || value == nil || len(value) > len(v.bytes) {
		return
	}
	v.size = uint8(copy(v.bytes[:], value))
	m[b].values.Set(binary.BigEndian.Uint64(key), v)
}

func (m *memo) forget(b Bucket, key []byte) {
	if m[b].wanted && len(key) == memoKeyBytes {
		m[b].values.Delete(binary.BigEndian.Uint64(key))
	}
}

// learn takes the writes of a batch that is being published, which spares their next Recall a search of the file.
func (m *memo) learn(b *Batch) {
	for bucket := range Bucket(buckets) {
		if !m[bucket].wanted {
			continue
		}
		for key, value := range b.Writes(bucket) {
			m.keep(bucket, key, value)
		}
	}
}

// Recall is Get for a big-endian key that is read far more often than it is written. It appends the value to room,
// and returns nil if there is none. A short value stays in memory until its key is deleted.
func (b *Batch) Recall(bucket Bucket, number uint64, room []byte) ([]byte, error) {
	m := &b.parent.generation.memo
	if v := m[bucket].values.Get(number); v != nil {
		return append(room, v.bytes[:v.size]...), nil
	}
	m[bucket].wanted = true
	key := binary.BigEndian.AppendUint64(nil, number)
	value, err := b.Get(bucket, key)
	if value == nil {
		return nil, err
	}
	// The upper overlay and a spill may have writes that are never published.
	if _, recent := b.upper.get(bucket, key, hashKey(key)); !recent && !b.Spilled() {
		m.keep(bucket, key, value)
	}
	return append(room, value...), nil
}

// Prefetch asks for the memory that Recall and Note will read for a number.
func (b *Batch) Prefetch(bucket Bucket, number uint64) {
	g := b.parent.generation
	g.memo[bucket].values.Prefetch(number)
	g.notes[bucket].Prefetch(number)
}
