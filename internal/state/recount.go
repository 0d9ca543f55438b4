package state

// The index counts the keys as its last change left them. That can be a little later than what a read
// is to see: a job's changes may be hidden, and a write's reply is read after other writes.

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"sort"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// fewSteps are allowed to any first try at a count.
const fewSteps = 16

// countCheaply counts the keys of a span at q's revision, by a walk of either the later changes or the span.
// The length of neither is known, since deleted keys are visited too, so each gets more steps in turn.
func (q *query) countCheaply(index backend.Counter, s schema.Span) (int64, error) {
	newest, err := index.Count(schema.IndexBucket, s.From, s.To)
	if err != nil {
		return 0, err
	}
	if q.mostSteps != 0 {
		return q.countBack(newest, s)
	}
	defer func() { q.mostSteps = 0 }()
	for steps := fewSteps + 2*int(newest); ; steps *= 4 {
		q.mostSteps = q.steps + steps
		if count, err := q.countBack(newest, s); !errors.Is(err, ErrNotSmall) {
			return count, err
		}
		q.mostSteps = q.steps + steps
		if count, err := q.countEach(s, q.revision, nil); !errors.Is(err, ErrNotSmall) {
			return count, err
		}
	}
}

// countBack takes the changes after q's revision off the index's count of a span.
func (q *query) countBack(count int64, s schema.Span) (int64, error) {
	j, err := loadJob(q.r)
	from := q.end(q.revision)
	atMark := from.revision > q.r.Mark().Revision
	if err != nil || j == nil && atMark {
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
		if !v.at.before(to) {
			return false, nil
		}
		if s.Holds(v.key) {
			keys += v.gain()
		}
		return true, q.step()
	})
	return keys, err
}

// gain returns how many more keys the store has through a change.
func (v *version) gain() int64 {
	switch {
	case !v.live():
		return -1
	case v.number == 1:
		return 1
	}
	return 0
}

// deletedBy counts the keys of a span in a run, by a binary search of its records.
func (k keyspace) deletedBy(revision int64, r run, s schema.Span) (_ int64, err error) {
	length := int(r.end - r.first)
	keysBefore := func(key []byte) int {
		return sort.Search(length, func(i int) bool {
			var v version
			err = cmp.Or(err, k.readRecord(&v, locator{revision, r.first + uint32(i)}.key()))
			return bytes.Compare(v.key, key) >= 0
		})
	}
	if s.To != nil {
		length = keysBefore(s.To)
	}
	deleted := length - keysBefore(s.From)
	return int64(deleted), err
}
