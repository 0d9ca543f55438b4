package memory

import "hash/maphash"

// A Table maps numbers to small values, like a map whose lookups can be prefetched. A lookup in a large map waits
// for memory two or three times, one after the other. Here it reads one place, which [Table.Prefetch] can ask for
// well ahead. The zero value is empty, and takes no memory to speak of.
type Table[V any] struct {
	// The shards grow one at a time, so that no Set takes long.
	shards *[tableShards]tableShard[V]
	// zero is the value of the key 0, which marks a free slot in the shards.
	zero *V
}

const tableShards = 256

// A tableShard keeps each key in the first free slot from its home on. The number of slots is a power of two.
type tableShard[V any] struct {
	slots []tableSlot[V]
	used  int
}

type tableSlot[V any] struct {
	key   uint64
	value V
}

// tableSeed keeps clients, who choose some of the keys, from crowding them together.
var tableSeed = maphash.MakeSeed()

func hashNumber(key uint64) uint64 { return maphash.Comparable(tableSeed, key) }

func (s *tableShard[V]) home(hash uint64) int { return int(hash/tableShards) & (len(s.slots) - 1) }

func (s *tableShard[V]) after(place int) int { return (place + 1) & (len(s.slots) - 1) }

// find returns the place of a key, or else the free one that it would take.
func (s *tableShard[V]) find(key, hash uint64) int {
	place := s.home(hash)
	for s.slots[place].key != key && s.slots[place].key != 0 {
		place = s.after(place)
	}
	return place
}

func (s *tableShard[V]) grow() {
	old := s.slots
	s.slots = make([]tableSlot[V], max(2*len(old), 4))
	for _, slot := range old {
		if slot.key != 0 {
			s.slots[s.find(slot.key, hashNumber(slot.key))] = slot
		}
	}
}

// free empties a place. Later keys that a search could no longer reach move up into the gap.
func (s *tableShard[V]) free(gap int) {
	mask := len(s.slots) - 1
	for place := s.after(gap); s.slots[place].key != 0; place = s.after(place) {
		home := s.home(hashNumber(s.slots[place].key))
		if (place-home)&mask >= (place-gap)&mask {
			s.slots[gap] = s.slots[place]
			gap = place
		}
	}
	s.slots[gap] = tableSlot[V]{}
	s.used--
}

// usedShard returns the shard of a key, or nil if that is empty.
func (t *Table[V]) usedShard(key uint64) (_ *tableShard[V], hash uint64) {
	if t.shards == nil {
		return nil, 0
	}
	hash = hashNumber(key)
	s := &t.shards[hash%tableShards]
	if s.used == 0 {
		return nil, 0
	}
	return s, hash
}

// Prefetch starts to bring a key's place into the processor's cache.
func (t *Table[V]) Prefetch(key uint64) {
	if s, hash := t.usedShard(key); s != nil {
		PrefetchWhole(&s.slots[s.home(hash)])
	}
}

// Get returns a key's value, or nil. The pointer is valid until the next Set or Delete.
func (t *Table[V]) Get(key uint64) *V {
	if key == 0 {
		return t.zero
	}
	s, hash := t.usedShard(key)
	if s == nil {
		return nil
	}
	slot := &s.slots[s.find(key, hash)]
	if slot.key == 0 {
		return nil
	}
	return &slot.value
}

// Set gives a key a value.
func (t *Table[V]) Set(key uint64, value V) {
	if key == 0 {
		t.zero = new(V)
		*t.zero = value
		return
	}
	if t.shards == nil {
		t.shards = new([tableShards]tableShard[V])
	}
	hash := hashNumber(key)
	s := &t.shards[hash%tableShards]
	if 4*s.used >= 3*len(s.slots) {
		s.grow()
	}
	slot := &s.slots[s.find(key, hash)]
	if slot.key == 0 {
		s.used++
	}
	*slot = tableSlot[V]{key, value}
}

// Delete removes a key, if it is there.
func (t *Table[V]) Delete(key uint64) {
	if key == 0 {
		t.zero = nil
		return
	}
	s, hash := t.usedShard(key)
	if s == nil {
		return
	}
	if place := s.find(key, hash); s.slots[place].key != 0 {
		s.free(place)
	}
}
