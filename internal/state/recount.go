package state

// The index counts the keys as its last change left them. That can be a little later than what a read
// is to see: a job's changes may be hidden, and a write's reply is read after other writes.

import (
	"bytes"
	"cmp"
	"math"
	"sort"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// countNewest counts the keys of a span at q's revision, by taking later changes off the index's count.
func (q *query) countNewest(index backend.Counter, s schema.Span) (int64, error) {
	count, countErr := index.Count(schema.IndexBucket, s.From, s.To)
	j, err := loadJob(q.r)
	from := q.end(q.revision)
	atMark := from.revision > q.r.Mark().Revision
	if err = cmp.Or(countErr, err); err != nil || j == nil && atMark {
		return count, err
	}
	if j != nil && j.shown && atMark {
		gone, err := q.countUnwritten(j.jobCursor, s)
		return count - gone, err
	}
	if j != nil && !j.shown {
		for _, r := range j.runs {
			gained, gainErr := q.gained(s, from, locator{j.base + 1, r.first})
			deleted, runErr := q.deletedBy(j.base+1, r, s)
			if err := cmp.Or(gainErr, runErr); err != nil {
				return 0, err
			}
			count, from = count-gained+deleted, locator{j.base + 1, r.end}
		}
	}
	gained, err := q.gained(s, from, locator{revision: math.MaxInt64})
	return count - gained, err
}

// gained returns how many more keys a span has through the changes in [from, to).
func (q *query) gained(s schema.Span, from, to locator) (keys int64, _ error) {
	if !from.before(to) {
		return 0, nil
	}
	err := q.storedRecords(from, func(v *version) (bool, error) {
		switch {
		case !v.at.before(to):
			return false, nil
		case !s.Holds(v.key):
		case !v.live():
			keys--
		case v.number == 1:
			keys++
		}
		return true, q.step()
	})
	return keys, err
}

// deletedBy counts the keys of a span in a run, by a binary search of its records.
func (k keyspace) deletedBy(revision int64, r run, s schema.Span) (_ int64, err error) {
	length := int(r.end - r.first)
	keysBefore := func(key []byte) int {
		return sort.Search(length, func(i int) bool {
			var v version
			err = cmp.Or(err, k.read(&v, locator{revision, r.first + uint32(i)}.key()))
			return bytes.Compare(v.key, key) >= 0
		})
	}
	if s.To != nil {
		length = keysBefore(s.To)
	}
	deleted := length - keysBefore(s.From)
	return int64(deleted), err
}
