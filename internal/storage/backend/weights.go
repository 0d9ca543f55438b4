package backend

import (
	"bytes"
	"errors"

	"github.com/swapline/swapline/internal/storage/btree"
)

// ErrManyChanges means that adding up a range would take longer than its caller allows.
var ErrManyChanges = errors.New("backend: the range has many recent changes")

// Totals are how many entries have a weight, and the sum of those weights.
type Totals = btree.Totals

// Totals implements Counter.
func (l *layers) Totals(b Bucket, from, to []byte, mostChanges int) (Totals, error) {
	if l.expired() {
		return Totals{}, ErrPinExpired
	}
	totals, err := l.base.snapshot.Totals(int(b), from, to)
	if err != nil {
		return totals, l.base.file.report(err)
	}
	under := layers{upper: noChanges, lower: noChanges, base: l.base}
	for _, o := range [...]*overlay{l.lower, l.upper} {
		for c := o.seek(b, from); c.key != nil && (to == nil || bytes.Compare(c.key, to) < 0); c.advance() {
			if mostChanges--; mostChanges < 0 {
				return totals, ErrManyChanges
			}
			replaced := c.replaced
			if !c.known {
				if replaced, err = under.Weight(b, c.key); err != nil {
					return totals, err
				}
			}
			totals.Add(replaced, -1)
			totals.Add(c.weight, 1)
		}
		under.lower = o
	}
	return totals, nil
}

// Weight implements Counter.
func (l *layers) Weight(b Bucket, key []byte) (uint32, error) {
	if l.expired() {
		return 0, ErrPinExpired
	}
	if c, ok := l.changed(b, key, hashKey(key)); ok {
		return c.weight, nil
	}
	_, weight, err := l.base.snapshot.Get(int(b), key)
	return weight, l.base.file.report(err)
}

// Weight implements Counter.
func (b *Batch) Weight(bucket Bucket, key []byte) (uint32, error) {
	if b.lastRead.is(bucket, key) {
		return b.lastRead.weight, nil
	}
	if c, ok := b.previewed(bucket, key); ok {
		b.lastRead = entry{bucket, c}
		return c.weight, nil
	}
	return b.layers.Weight(bucket, key)
}
