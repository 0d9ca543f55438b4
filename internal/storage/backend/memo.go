package backend

import "encoding/binary"

// A memo has entries that the applier has read from a generation's file, and has not written since.
// So each is what any later batch would find, whichever batches were published or dropped meanwhile.
// It holds only keys that exist, and belongs to the applier.
type memo [buckets]map[uint64]shortValue

const memoKeyBytes = 8

type shortValue struct {
	size  uint8
	bytes [23]byte
}

func (m *memo) forget(b Bucket, key []byte) {
	if m[b] != nil && len(key) == memoKeyBytes {
		delete(m[b], binary.BigEndian.Uint64(key))
	}
}

// Recall is Get for a big-endian key that is read far more often than it is written. It appends the value to room,
// and returns nil if there is none. A short value stays in memory until its key is written or deleted.
func (b *Batch) Recall(bucket Bucket, number uint64, room []byte) ([]byte, error) {
	m := &b.parent.generation.memo
	if v, ok := m[bucket][number]; ok {
		return append(room, v.bytes[:v.size]...), nil
	}
	key := binary.BigEndian.AppendUint64(nil, number)
	value, err := b.Get(bucket, key)
	if value == nil {
		return nil, err
	}
	// The upper overlay and a spill may have writes that are never published.
	if _, recent := b.upper.get(bucket, key, hashKey(key)); !recent && !b.Spilled() && len(value) <= len(shortValue{}.bytes) {
		if m[bucket] == nil {
			m[bucket] = map[uint64]shortValue{}
		}
		v := shortValue{size: uint8(len(value))}
		copy(v.bytes[:], value)
		m[bucket][number] = v
	}
	return append(room, value...), nil
}
