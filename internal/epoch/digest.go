package epoch

// A leader that is reverted with its memory goes on in its epoch, so only the entries show the fork.

import (
	"hash/crc32"
	"slices"
)

// A Digest is the sum of the fingerprints of a history's entries, from where its records began up to some index.
// A sum, unlike a chained hash, can be worked back from a storage file's last entry through the log.
type Digest uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Fingerprint returns what an entry adds to the digest. The storage file keeps the sum, so this cannot change.
func Fingerprint(index uint64, data []byte) Digest {
	// The checksum is linear, so without the mixing, differences in two entries could cancel.
	const odd = 0x9e3779b97f4a7c15
	x := (index<<32 | uint64(crc32.Checksum(data, castagnoli))) * odd
	return Digest((x ^ x>>32) * odd >> 32)
}

// Digests are those at consecutive indexes. The zero value has none.
type Digests struct {
	First uint64
	Sums  []Digest
}

// DigestAt returns the Digests that have only this one.
func DigestAt(index uint64, sum Digest) Digests { return Digests{index, []Digest{sum}} }

// At returns the digest at index, if that is known.
func (d Digests) At(index uint64) (sum Digest, known bool) {
	if index < d.First || index-d.First >= uint64(len(d.Sums)) {
		return 0, false
	}
	return d.Sums[index-d.First], true
}

// Last returns the last digest and its index, which is zero if there is none.
func (d Digests) Last() (index uint64, sum Digest) {
	if len(d.Sums) == 0 {
		return 0, 0
	}
	return d.First + uint64(len(d.Sums)-1), d.Sums[len(d.Sums)-1]
}

// Since leaves out the digests before index, if it has the one there.
func (d Digests) Since(index uint64) Digests {
	if _, known := d.At(index); known {
		return Digests{index, d.Sums[index-d.First:]}
	}
	return d
}

// Through leaves out the digests after index.
func (d Digests) Through(index uint64) Digests {
	switch last, _ := d.Last(); {
	case index >= last:
		return d
	case index < d.First:
		return Digests{}
	}
	return Digests{d.First, slices.Clip(d.Sums[:index-d.First+1])}
}

// Only returns a copy that has the digest at index, if that is known, and no other.
func (d Digests) Only(index uint64) Digests {
	if sum, known := d.At(index); known {
		return DigestAt(index, sum)
	}
	return Digests{}
}

// Add takes an entry in place of any from its index on. After a gap no digest is known.
// As with append, only one holder of d may add to it. No digest that a copy can see is changed.
func (d Digests) Add(index uint64, data []byte) Digests {
	before, known := d.At(index - 1)
	if !known {
		return Digests{}
	}
	return Digests{d.First, append(d.Through(index-1).Sums, before+Fingerprint(index, data))}
}

// Anchor takes digests that were summed from an arbitrary start, and shifts them to agree with the last of truth.
func (d Digests) Anchor(truth Digests) (anchored Digests, ok bool) {
	index, want := truth.Last()
	got, known := d.At(index)
	if index == 0 || !known {
		return d, false
	}
	d.Sums = slices.Clone(d.Sums)
	for i := range d.Sums {
		d.Sums[i] += want - got
	}
	return d, true
}

// forkedWithinEpoch reports whether the two have reached one index of one epoch by different entries.
func forkedWithinEpoch(a, b History) bool {
	lastOfA, _ := a.Digests.Last()
	index, theirs := b.Digests.Through(lastOfA).Last()
	ours, known := a.Digests.At(index)
	return known && ours != theirs && a.At(index).First != 0 && a.At(index).Is(b.At(index))
}
