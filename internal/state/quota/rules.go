package quota

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A rules is a tree of quotas or rates, with one level for each segment of their patterns.
type rules[T Quota | Rate] struct {
	literal map[string]*rules[T] // by the next segment, without its slash
	any     *rules[T]            // for a wildcard
	// ending has the quotas whose patterns have no further slash, by what is left of them.
	ending  map[string]*T
	lengths []int // of ending's keys, and perhaps of some that it once had
}

// A Fit is one prefix that fits a limit's pattern.
type Fit[T Quota | Rate] struct {
	Prefix []byte
	Limit  *T
}

// loadRules reads every quota, and returns them in order too.
func loadRules(r backend.Reader) (tree *rules[Quota], all []*Quota, err error) {
	tree = new(rules[Quota])
	err = eachStored(r, quotaKeys, func(pattern []byte, size, keys int64) error {
		q := &Quota{bytes.Clone(pattern), size, keys}
		tree.set(q.Pattern, q)
		all = append(all, q)
		return nil
	})
	return tree, all, err
}

// loadRulesFor adds only the quotas that may hold a key, whose first segments have fitted the start of a pattern.
func loadRulesFor(r backend.Reader, tree *rules[Quota], start, rest []byte) error {
	stored := slices.Concat([]byte(quotaKeys), start)
	exists, err := anyStored(r, stored)
	if !exists {
		return err
	}
	segment, rest, more := cutSegment(rest)
	for n := 0; n <= min(len(segment), maxPatternBytes) && err == nil; n++ {
		var limits []byte
		if limits, err = r.Get(schema.MetaBucket, append(stored, segment[:n]...)); limits != nil {
			q := &Quota{Pattern: slices.Concat(start, segment[:n])}
			q.Bytes, q.Keys, err = decodeLimits(limits)
			tree.set(q.Pattern, q)
		}
	}
	if more && err == nil && string(segment) != wildcard {
		err = loadRulesFor(r, tree, slices.Concat(start, segment, []byte("/")), rest)
	}
	if more && err == nil {
		err = loadRulesFor(r, tree, slices.Concat(start, []byte(wildcard+"/")), rest)
	}
	return err
}

func cutSegment(b []byte) (segment, rest []byte, found bool) { return bytes.Cut(b, []byte("/")) }

// set gives a pattern its quota, or none if q is nil. It returns the tree, or nil if that is now empty.
func (t *rules[T]) set(pattern []byte, q *T) *rules[T] {
	if t == nil {
		t = new(rules[T])
	}
	switch segment, rest, more := cutSegment(pattern); {
	case !more:
		setOrDelete(&t.ending, segment, q)
		if i, found := slices.BinarySearch(t.lengths, len(segment)); !found {
			t.lengths = slices.Insert(t.lengths, i, len(segment))
		}
	case string(segment) == wildcard:
		t.any = t.any.set(rest, q)
	default:
		setOrDelete(&t.literal, segment, t.literal[string(segment)].set(rest, q))
	}
	if t.any == nil && len(t.literal)+len(t.ending) == 0 {
		return nil
	}
	return t
}

func setOrDelete[T any](m *map[string]*T, key []byte, value *T) {
	switch {
	case value == nil:
		delete(*m, string(key))
	case *m == nil:
		*m = map[string]*T{string(key): value}
	default:
		(*m)[string(key)] = value
	}
}

// match appends the allowances that hold a key, whose first bytes have led to t. If
// two patterns give the same prefix, the first to have a name where the other has a * wins.
func (t *rules[T]) match(found []Fit[T], key []byte, matched int) []Fit[T] {
	if t == nil {
		return found
	}
	segment, _, more := cutSegment(key[matched:])
	for _, n := range t.lengths {
		if n > len(segment) {
			break
		}
		taken := func(a Fit[T]) bool { return len(a.Prefix) == matched+n }
		if q := t.ending[string(segment[:n])]; q != nil && !slices.ContainsFunc(found, taken) {
			found = append(found, Fit[T]{key[:matched+n], q})
		}
	}
	if !more {
		return found
	}
	matched += len(segment) + 1
	return t.any.match(t.literal[string(segment)].match(found, key, matched), key, matched)
}
