package history

import (
	"cmp"
	"slices"
	"sort"
)

// Ballast is a put or a linearizable read of one of the many keys that make the
// file large. The witness does not follow those, so they have a weaker check of
// their own. They reach what the few modelled keys cannot: changes that are far
// apart in the file, and versions that outlive many compactions.
type Ballast struct {
	Key int64
	Put bool   `json:",omitzero"`
	At  int64  `json:",omitzero"` // the revision that a read asked for, if any
	Mod int64  `json:",omitzero"` // the version that a read found; 0 if none
	Sum uint32 `json:",omitzero"` // of the value put or found; 0 if only the key was read
}

// checkBallast requires each read to find the newest acknowledged put at its
// revision, or something newer: a put whose outcome is unknown.
func (c *checker) checkBallast() {
	puts, reads := map[int64][]*Record{}, []*Record(nil)
	for _, r := range c.Records {
		switch {
		case r.Ballast == nil || r.Outcome != OK:
		case r.Ballast.Put:
			puts[r.Ballast.Key] = append(puts[r.Ballast.Key], r)
			c.Counts[BallastWrites]++
		default:
			reads = append(reads, r)
			c.Counts[BallastReads]++
		}
	}
	for _, ofKey := range puts {
		slices.SortFunc(ofKey, func(a, b *Record) int { return cmp.Compare(a.Revision, b.Revision) })
	}
	for _, r := range reads {
		c.checkBallastRead(r, puts[r.Ballast.Key])
	}
}

func (c *checker) checkBallastRead(r *Record, puts []*Record) {
	read, at := r.Ballast, cmp.Or(r.Ballast.At, r.Revision)
	if seen := c.seen.before(r.Call); r.Revision < seen {
		c.fail(Linearizable, r, "revision %d had been seen before the request was sent", seen)
	}
	if read.Mod > at {
		c.fail(OneState, r, "it found a version from after revision %d", at)
	}
	earlier := sort.Search(len(puts), func(i int) bool { return puts[i].Revision > at })
	if earlier == 0 {
		return
	}
	switch put := puts[earlier-1]; {
	case read.Mod < put.Revision:
		c.fail(NoLostWrite, r, "a put of that key was acknowledged at revision %d", put.Revision)
	case read.Mod == put.Revision && read.Sum != 0 && read.Sum != put.Ballast.Sum:
		c.fail(OneState, r, "the value put at that revision has the checksum %d", put.Ballast.Sum)
	}
}
