package state

import (
	"cmp"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Milestone names the state after one entry, so well that another file can tell whether it has gone on from there.
type Milestone struct {
	backend.Mark
	// Sum is the digest at the entry.
	Sum epoch.Digest
	// RevisedAt, unless it is zero, is the entry that made the revision, and RevisedSum the digest there.
	RevisedAt  uint64
	RevisedSum epoch.Digest
	// Job is the one that was under way, or zero.
	Job uint64
}

// MilestoneOf returns that of a file of either kind.
func MilestoneOf(r backend.Reader) (Milestone, error) {
	if stored, err := r.Get(schema.MetaBucket, schema.MilestoneKey); stored != nil || err != nil {
		d, malformed := DecodeDelta(stored)
		return d.Milestone, cmp.Or(err, malformed)
	}
	open, err := loadPage(r, schema.DigestKey)
	if err != nil {
		return Milestone{}, err
	}
	m, err := open.milestone(r)
	if m.Mark = r.Mark(); err == nil {
		m.Job, err = JobIn(r)
	}
	return m, err
}

// milestone is that of the page's last entry, without its term, floor and job.
func (p digestPage) milestone(r backend.Reader) (Milestone, error) {
	m := Milestone{Mark: backend.Mark{Index: p.last, Revision: p.revision}}
	revised, err := DigestAt(r, p.revisedAt)
	_, m.Sum = p.at(p.last).Last()
	m.RevisedAt, m.RevisedSum = revised.Last()
	return m, err
}

// milestoneWith returns an earlier milestone of r that is after an index, has a revision and suits, or the zero one. It lacks its floor.
func milestoneWith(r backend.Reader, after uint64, revision int64, suits func(index uint64) bool) (m Milestone, _ error) {
	history, err := Epochs(r)
	if err != nil {
		return m, err
	}
	err = schema.Scan(r, schema.MetaBucket, schema.Span{From: closedPageKey(after + 1), To: schema.ClosedDigests.To}, func(_, stored []byte) (bool, error) {
		page, err := decodePage(stored)
		if err == nil && page.revision >= revision && suits(page.last) {
			m, err = page.milestone(r)
		}
		return m.Index == 0, err
	})
	if m.Term = history.At(m.Index).Term; m.Term == 0 {
		return Milestone{}, err
	}
	return m, err
}

// LackedBy reports whether a newer, whole file has not gone on from the milestone's revision.
// It cannot tell if that is compacted past the revision, and then no watcher goes on from there.
func (m Milestone) LackedBy(newer backend.Reader) (bool, error) {
	if m.RevisedAt == 0 || m.RevisedAt > newer.Mark().Index {
		return false, nil
	}
	digests, err := DigestAt(newer, m.RevisedAt)
	if sum, known := digests.At(m.RevisedAt); known || err != nil {
		return known && sum != m.RevisedSum, err
	}
	return !m.CompactedIn(newer), nil
}

// ReachedBy reports whether a history with these digests is known to have the milestone's entries.
// If that still lacks its revision, one of the two has applied them wrongly.
func (m Milestone) ReachedBy(digests epoch.Digests) bool {
	sum, known := digests.At(m.Index)
	return known && sum == m.Sum
}

// CompactedIn reports whether a file has lost any change that came after the milestone.
func (m Milestone) CompactedIn(r backend.Reader) bool { return m.Revision+1 < r.Mark().Floor }
