package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const never = time.Duration(math.MaxInt64)

// highWater is the running maximum of a revision over time. Seal it before asking.
type highWater []rise

type rise struct {
	at       time.Duration
	revision int64
}

func (h *highWater) add(at time.Duration, revision int64) { *h = append(*h, rise{at, revision}) }

func (h *highWater) seal() {
	slices.SortFunc(*h, func(a, b rise) int { return cmp.Compare(a.at, b.at) })
	var rising highWater
	for _, r := range *h {
		if len(rising) == 0 || r.revision > rising[len(rising)-1].revision {
			rising = append(rising, r)
		}
	}
	*h = rising
}

// before returns the highest revision reached before a time.
func (h highWater) before(t time.Duration) int64 {
	if n := sort.Search(len(h), func(i int) bool { return h[i].at >= t }); n > 0 {
		return h[n-1].revision
	}
	return 0
}

// reached returns when a revision was first reached.
func (h highWater) reached(revision int64) time.Duration {
	if n := sort.Search(len(h), func(i int) bool { return h[i].revision >= revision }); n < len(h) {
		return h[n].at
	}
	return never
}

// traceTime works out what clients could know at each moment. Any revision in
// any reply is committed, so all of them count, not only those of writes.
func (c *checker) traceTime() {
	c.floorAsked.add(-1, c.Floor)
	c.floorAcked.add(-1, c.Floor)
	if c.OthersCompact {
		c.floorAsked.add(-1, math.MaxInt64)
	}
	for _, r := range c.Records {
		if r.Outcome == OK {
			c.seen.add(r.Return, r.Revision)
		}
		if r.Compact > 0 && r.Outcome != Refused {
			c.floorAsked.add(r.Call, r.Compact)
		}
		if r.Compact > 0 && r.Outcome == OK {
			c.floorAcked.add(r.Return, r.Compact)
			c.Counts[Compactions]++
		}
	}
	c.seen.seal()
	c.floorAsked.seal()
	c.floorAcked.seal()
}

// checkRealTime requires each linearizable reply to be at least as new as
// everything seen before it was asked for. checkWrites does so for changes.
func (c *checker) checkRealTime() {
	for _, r := range c.Records {
		if r.Txn == nil || r.Outcome != OK || r.Txn.Serializable {
			continue
		}
		if seen := c.seen.before(r.Call); r.Revision < seen {
			c.fail(Linearizable, r, "revision %d had been seen before the request was sent", seen)
		}
	}
}

// checkPastReads requires "compacted" and "future revision" to be said exactly when true.
func (c *checker) checkPastReads() {
	for _, r := range c.Records {
		if r.Txn == nil {
			continue
		}
		op, isRead := r.Txn.read()
		if !isRead {
			continue
		}
		linearizable := !r.Txn.Serializable
		switch {
		case r.Error == rpctypes.ErrCompacted.Error():
			if op.Revision == 0 || op.Revision >= c.floorAsked.before(r.Return) {
				c.fail(TrueCompaction, r, "no compaction had passed that revision")
			}
		case r.Error == rpctypes.ErrFutureRev.Error():
			if op.Revision == 0 || (linearizable && op.Revision <= c.seen.before(r.Call)) {
				c.fail(Linearizable, r, "that revision had been seen before the request was sent")
			}
		case r.Outcome == OK && op.Revision > r.Revision:
			c.fail(OneState, r, "it answered for a revision that it had not reached")
		case r.Outcome == OK && linearizable && op.Revision > 0 && op.Revision < c.floorAcked.before(r.Call):
			c.fail(Linearizable, r, "a compaction past that revision had been acknowledged")
		}
	}
}
