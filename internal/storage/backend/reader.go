package backend

import (
	"bytes"
	"runtime/debug"
	"slices"

	"github.com/swapline/swapline/internal/cores"
)

// A Reader reads one state. The bytes that it returns must not be changed, and
// are valid until the reader is released or published.
type Reader interface {
	Mark() Mark
	// Get returns a key's value, or nil if it is absent. An empty value is not nil.
	Get(b Bucket, key []byte) ([]byte, error)
	// Scan visits the keys in [from, to) in ascending order, until visit returns
	// false. A nil to means no end. If visit writes to the reader, the scan may
	// or may not see what it writes ahead of itself.
	Scan(b Bucket, from, to []byte, visit func(key, value []byte) bool) error
}

// layers is the Reader behind views, batches and sweeps: two overlays on one
// commit of a file.
type layers struct {
	upper, lower *overlay
	base         *base
	mark         Mark
	// mortal readers stop working when their base has been pinned too long.
	mortal bool
}

// Mark implements Reader.
func (l *layers) Mark() Mark { return l.mark }

// Get implements Reader.
func (l *layers) Get(b Bucket, key []byte) (value []byte, err error) {
	if l.expired() {
		return nil, ErrPinExpired
	}
	if c, ok := l.upper.get(b, key); ok {
		return slices.Clip(c.value), nil
	}
	if c, ok := l.lower.get(b, key); ok {
		return slices.Clip(c.value), nil
	}
	defer l.base.file.report(&err)
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	if value, _ = l.base.get(b.deferred(), key); value == nil {
		value, _ = l.base.get(b, key)
	}
	return value, nil
}

// Scan implements Reader.
func (l *layers) Scan(b Bucket, from, to []byte, visit func(key, value []byte) bool) (err error) {
	if l.expired() {
		return ErrPinExpired
	}
	defer l.base.file.report(&err)
	defer catchDamage(&err, debug.SetPanicOnFault(true))
	upper, lower := l.upper.seek(b, from, true), l.lower.seek(b, from, true)
	stored := cursor{tree: &l.base.tree, bucket: b}
	deferred := cursor{tree: &l.base.tree, bucket: b.deferred()}
	stored.seek(from)
	deferred.seek(from)
	turn := cores.Turn{Rank: cores.Deferrable}
	if !l.mortal { // the applier's
		turn.Rank = cores.Upkeep
	}
	for ; !l.expired(); turn.Step() {
		c := earlier(earlier(upper, lower), earlier(change{deferred.key, deferred.value}, change{stored.key, stored.value}))
		if c.key == nil || (to != nil && bytes.Compare(c.key, to) >= 0) {
			return nil
		}
		if c.value != nil && !visit(c.key, slices.Clip(c.value)) {
			return nil
		}
		if bytes.Equal(upper.key, c.key) {
			upper = l.upper.seek(b, c.key, false)
		}
		if bytes.Equal(lower.key, c.key) {
			lower = l.lower.seek(b, c.key, false)
		}
		if bytes.Equal(deferred.key, c.key) {
			deferred.next()
		}
		if bytes.Equal(stored.key, c.key) {
			stored.next()
		}
	}
	return ErrPinExpired
}

func (l *layers) expired() bool { return l.mortal && l.base.expired.Load() }

// earlier returns the change with the lower key, and on a tie the newer one.
// A nil key comes last.
func earlier(newer, older change) change {
	if newer.key == nil || (older.key != nil && bytes.Compare(older.key, newer.key) < 0) {
		return older
	}
	return newer
}
