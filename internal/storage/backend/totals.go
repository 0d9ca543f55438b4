package backend

import (
	"bytes"

	"github.com/swapline/swapline/internal/storage/btree"
)

// Totals are the number of entries that have a weight, and the sum of those weights.
type Totals = btree.Totals

// Weighed is Borrow with the entry's weight, for any bucket but Records.
func (l *layers) Weighed(b Bucket, key []byte, w *Window) (value []byte, weight uint32, err error) {
	if l.expired() {
		return nil, 0, ErrPinExpired
	}
	if c, ok := l.upper.get(b, key); ok {
		return c.value, c.weight, nil
	}
	if c, ok := l.lower.get(b, key); ok {
		return c.value, c.weight, nil
	}
	value, weight, err = l.base.snapshot.Borrow(int(b), key, w)
	return value, weight, l.base.file.report(err)
}

// Totals implements Counter. It takes logarithmic time for what is in the file,
// and one lookup for each key of the range that has changed since the last flush.
func (l *layers) Totals(b Bucket, from, to []byte) (Totals, error) {
	if l.expired() {
		return Totals{}, ErrPinExpired
	}
	totals, err := l.base.snapshot.Totals(int(b), from, to)
	var window Window
	for _, o := range [...]*overlay{l.lower, l.upper} {
		for c := range o.from(b, from) {
			if err != nil || to != nil && bytes.Compare(c.key, to) >= 0 {
				break
			}
			replaced, found := change{}, false
			if o != l.lower {
				replaced, found = l.lower.get(b, c.key)
			}
			if !found {
				_, replaced.weight, err = l.base.snapshot.Borrow(int(b), c.key, &window)
			}
			totals.Add(replaced.weight, -1)
			totals.Add(c.weight, 1)
		}
	}
	return totals, l.base.file.report(err)
}
