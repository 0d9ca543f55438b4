package history

import (
	"slices"
	"time"
)

// Copy is what a restore gave. Unless it names a point of an archive, it is of a backup that began at Call.
type Copy struct {
	UntilRevision int64         `json:",omitzero"`
	UntilTime     time.Duration `json:",omitzero"`

	// Revision is the copy's own, and no client need have seen it: a restore finishes a large write.
	Revision int64
	Span
	KVs []KV
}

// checkCopies requires each copy to be the state at its revision, and that to be the one that was asked for.
func (c *checker) checkCopies() {
	for _, r := range c.Records {
		got := r.Copy
		if got == nil || c.beyondWitness(r, got.Revision) {
			continue
		}
		c.Counts[Copies]++
		beganLater := func(w *Record) bool {
			return w.Txn != nil && w.Outcome == OK && w.Txn.wrote() && w.Call > got.UntilTime && w.Revision <= got.Revision
		}
		switch seen := c.seen.before(r.Call); {
		case !slices.Equal(got.KVs, c.model.scan(got.Span, got.Revision)):
			c.fail(TrueCopies, r, "its keys are not those of revision %d", got.Revision)
		case got.UntilRevision > 0 && got.Revision != got.UntilRevision && !c.amidExpiries(got):
			c.fail(TrueCopies, r, "it is of another revision than was asked for")
		case got.UntilTime > 0 && slices.ContainsFunc(c.Records, beganLater):
			c.fail(TrueCopies, r, "it has a write that began after the time that was asked for")
		case got.UntilRevision == 0 && got.UntilTime == 0 && got.Revision < seen:
			c.fail(TrueCopies, r, "revision %d had been seen before the backup began", seen)
		}
	}
}

// amidExpiries reports whether a copy is from just before several leases ended in a row, and its point among them.
// They may have expired at one moment, so that the store never stood there.
func (c *checker) amidExpiries(got *Copy) bool {
	var ends int64
	for _, revision := range c.leaseEnds {
		if got.Revision < revision && revision <= got.UntilRevision+1 {
			ends++
		}
	}
	return got.Revision < got.UntilRevision && ends == got.UntilRevision+1-got.Revision
}
