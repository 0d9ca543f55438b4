package quota

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A rules is a tree of quotas, with one level for each segment of their patterns.
type rules struct {
	literal map[string]*rules // by the next segment, without its slash
	any     *rules            // for a wildcard
	// ending has the quotas whose patterns have no further slash, by what is left of them.
	ending  map[string]*Quota
	lengths []int // of ending's keys, and perhaps of some that it once had
}

// loadRules reads every quota, and returns them in order too.
func loadRules(r backend.Reader) (tree *rules, all []*Quota, err error) {
	tree = new(rules)
	err = eachStored(r, quotaKeys, func(pattern []byte, size, keys int64) error {
		q := &Quota{bytes.Clone(pattern), size, keys}
		tree.set(q.Pattern, q)
		all = append(all, q)
		return nil
	})
	return tree, all, err
}

func cutSegment(b []byte) (segment, rest []byte, found bool) { return bytes.Cut(b, []byte("/")) }

// set gives a pattern its quota, or none if q is nil. It returns the tree, or nil if that is now empty.
func (t *rules) set(pattern []byte, q *Quota) *rules {
	if t == nil {
		t = new(rules)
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
func (t *rules) match(found []Allowance, key []byte, matched int) []Allowance {
	if t == nil {
		return found
	}
	segment, _, more := cutSegment(key[matched:])
	for _, n := range t.lengths {
		if n > len(segment) {
			break
		}
		taken := func(a Allowance) bool { return len(a.Prefix) == matched+n }
		if q := t.ending[string(segment[:n])]; q != nil && !slices.ContainsFunc(found, taken) {
			found = append(found, Allowance{key[:matched+n], q})
		}
	}
	if !more {
		return found
	}
	matched += len(segment) + 1
	return t.any.match(t.literal[string(segment)].match(found, key, matched), key, matched)
}
