package within

// States that differ only in which replica is which have the same future, and five replicas have 120 orders.
// So a fingerprint describes each replica without its number, and sorts the descriptions.

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
)

// A portrait is all that a state says of one replica, packed into numbers that are quick to sort and hash.
type portrait struct {
	// own has its fields. roles has three sets of entries: those that it made, may vote on and has acknowledged.
	own, roles uint64
}

// Fingerprint implements [search.Model].
func (m *model) Fingerprint(s *state) uint64 {
	const made, votesOn, acknowledged = 0, 16, 32 // where each set begins in roles
	var key struct {
		entries  [maxEntries]uint64
		replicas [maxReplicas]portrait
		rest     uint64
	}
	for id, e := range s.tree[:s.size] {
		key.entries[id] = pack(uint8(e.parent), e.term, uint8(e.epoch), uint8(e.kind), e.committedIn, 1, e.givenUp)
		key.replicas[e.leader].roles |= 1 << (made + id)
		for i := range m.Replicas {
			if e.voters.has(i) {
				key.replicas[i].roles |= 1 << (votesOn + id)
			}
		}
	}
	for i := range m.Replicas {
		r := &s.replicas[i]
		flags := asBits(r.leads, r.proven, r.setAside, m.isReadReplica(i))
		key.replicas[i].own = pack(uint8(r.last), uint8(r.commit), r.term, uint8(r.dropped), uint8(r.met), flags, r.marks)
		for j := range m.Replicas {
			if r.acks.has(j) {
				key.replicas[j].roles |= 1 << (acknowledged + r.last)
			}
		}
	}
	slices.SortFunc(key.replicas[:m.Replicas], func(a, b portrait) int {
		return cmp.Or(cmp.Compare(a.own, b.own), cmp.Compare(a.roles, b.roles))
	})
	left, flags := s.left, asBits(s.healed, s.outsideFaultModel, s.calm)
	key.rest = pack(left.Elections, left.Writes, left.Changes, left.Choices, left.Restarts, left.Reverts, entrySet(flags))
	return maphash.Comparable(m.seed, key)
}

func pack(a, b, c, d, e, f uint8, set entrySet) uint64 {
	return binary.LittleEndian.Uint64([]byte{a, b, c, d, e, f, uint8(set), uint8(set >> 8)})
}

func asBits(flags ...bool) (bits uint8) {
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}
