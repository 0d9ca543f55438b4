package schema

import (
	"bytes"
	"slices"
	"sort"
)

// A Span is the keys in [From, To). A nil To means no end.
type Span struct{ From, To []byte }

// SpanOf reads etcd's notation: an empty end means the key alone, and an end of
// one zero byte means every key from there on.
func SpanOf(key, end []byte) Span {
	switch {
	case len(end) == 0:
		return Span{key, successor(key)}
	case IsOpenEnd(end):
		return Span{key, nil}
	}
	return Span{key, end}
}

// IsOpenEnd reports whether the end of a range in etcd's notation means every key from its start on.
func IsOpenEnd(end []byte) bool { return len(end) == 1 && end[0] == 0 }

// successor returns the first key after key, in new memory.
func successor(key []byte) []byte { return append(slices.Clip(key), 0) }

// Empty is also true of a span that runs backward.
func (s Span) Empty() bool { return !s.endsAfter(s.From) }

// Holds reports whether key is in the span.
func (s Span) Holds(key []byte) bool { return bytes.Compare(s.From, key) <= 0 && s.endsAfter(key) }

// PrefixEnd returns the first key after all that have a prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return append(prefix[:i:i], b+1)
		}
	}
	return nil
}

func (s Span) endsAfter(key []byte) bool { return s.To == nil || bytes.Compare(key, s.To) < 0 }

func (s Span) reaches(end []byte) bool {
	return s.To == nil || end != nil && bytes.Compare(end, s.To) <= 0
}

// A SpanSet is a set of keys, as sorted spans that neither overlap nor touch.
type SpanSet []Span

// SetOf returns the keys of any number of spans, which it sorts.
func SetOf(spans []Span) (set SpanSet) {
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.From, b.From) })
	for _, s := range spans {
		set.Add(s)
	}
	return set
}

// Add merges s into the set. It moves all later spans, so many are for [SetOf].
func (set *SpanSet) Add(s Span) {
	if s.Empty() {
		return
	}
	spans := *set
	first := sort.Search(len(spans), func(i int) bool { return spans[i].reaches(s.From) })
	last := first
	for ; last < len(spans) && s.reaches(spans[last].From); last++ {
		if bytes.Compare(spans[last].From, s.From) < 0 {
			s.From = spans[last].From
		}
		if !s.reaches(spans[last].To) {
			s.To = spans[last].To
		}
	}
	*set = slices.Replace(spans, first, last, s)
}

// Remove takes one key out of the set. It too moves all later spans.
func (set *SpanSet) Remove(key []byte) {
	if s, ok := set.Find(key); ok {
		i := set.placeOf(key)
		*set = slices.Replace(*set, i, i+1, slices.DeleteFunc([]Span{{s.From, key}, {successor(key), s.To}}, Span.Empty)...)
	}
}

// Gaps returns the keys of s that the set lacks.
func (set SpanSet) Gaps(s Span) (gaps SpanSet) {
	for _, held := range set[set.placeOf(s.From):] {
		if !s.endsAfter(held.From) {
			break
		}
		if bytes.Compare(s.From, held.From) < 0 {
			gaps = append(gaps, Span{s.From, held.From})
		}
		if s.From = held.To; held.To == nil {
			return gaps
		}
	}
	if !s.Empty() {
		gaps = append(gaps, s)
	}
	return gaps
}

// placeOf returns how many spans end at or before key.
func (set SpanSet) placeOf(key []byte) int {
	return sort.Search(len(set), func(i int) bool { return set[i].endsAfter(key) })
}

// Find returns the span that holds key.
func (set SpanSet) Find(key []byte) (Span, bool) {
	i := set.placeOf(key)
	if i == len(set) || bytes.Compare(key, set[i].From) < 0 {
		return Span{}, false
	}
	return set[i], true
}

// Holds reports whether key is in the set.
func (set SpanSet) Holds(key []byte) bool {
	_, ok := set.Find(key)
	return ok
}

// Covers reports whether the set holds all of a range in etcd's notation.
func (set SpanSet) Covers(key, end []byte) bool { return SpanUnion{set}.Covers(key, end) }

// A SpanUnion is the keys of several sets, which it shares with their owners.
type SpanUnion []SpanSet

// With returns the union with one more set.
func (u SpanUnion) With(set SpanSet) SpanUnion {
	if len(set) == 0 {
		return u
	}
	return append(u, set)
}

// Find returns a span that holds key.
func (u SpanUnion) Find(key []byte) (Span, bool) {
	for _, set := range u {
		if s, ok := set.Find(key); ok {
			return s, true
		}
	}
	return Span{}, false
}

// Covers reports whether the union holds all of a range in etcd's notation. As
// in etcd, a backward range needs every key between its ends, and some just before.
func (u SpanUnion) Covers(key, end []byte) bool {
	if len(end) == 0 {
		_, ok := u.Find(key)
		return ok
	}
	wanted := SpanOf(key, end)
	if wanted.Empty() {
		wanted = Span{end, successor(key)}
		if !slices.ContainsFunc(u, func(set SpanSet) bool { return set.leadsUpTo(end) }) {
			return false
		}
	}
	for {
		s, ok := u.Find(wanted.From)
		if !ok || s.reaches(wanted.To) {
			return ok
		}
		wanted.From = s.To
	}
}

// leadsUpTo reports whether a span starts before key and reaches it.
func (set SpanSet) leadsUpTo(key []byte) bool {
	i := sort.Search(len(set), func(i int) bool { return set[i].reaches(key) })
	return i < len(set) && bytes.Compare(set[i].From, key) < 0
}
