package state

import (
	"bytes"
	"slices"
	"sort"
)

// A span is the keys in [from, to). A nil to means no end.
type span struct{ from, to []byte }

// spanOf reads etcd's notation: an empty end means the key alone, and an end of
// one zero byte means every key from there on.
func spanOf(key, end []byte) span {
	switch {
	case len(end) == 0:
		return span{key, successor(key)}
	case isOpenEnd(end):
		return span{key, nil}
	}
	return span{key, end}
}

// Bounds returns a range in etcd's notation as [from, to). A nil to means no end.
func Bounds(key, end []byte) (from, to []byte) {
	s := spanOf(key, end)
	return s.from, s.to
}

func isOpenEnd(end []byte) bool { return len(end) == 1 && end[0] == 0 }

// successor returns the first key after key, in new memory.
func successor(key []byte) []byte { return append(slices.Clip(key), 0) }

func (s span) empty() bool { return !s.endsAfter(s.from) }

func (s span) endsAfter(key []byte) bool { return s.to == nil || bytes.Compare(key, s.to) < 0 }

func (s span) reaches(end []byte) bool {
	return s.to == nil || end != nil && bytes.Compare(end, s.to) <= 0
}

// A spanSet is a set of keys, as sorted spans that neither overlap nor touch.
type spanSet []span

func (set *spanSet) add(s span) {
	if s.empty() {
		return
	}
	spans := *set
	first := sort.Search(len(spans), func(i int) bool { return spans[i].reaches(s.from) })
	last := first
	for ; last < len(spans) && s.reaches(spans[last].from); last++ {
		if bytes.Compare(spans[last].from, s.from) < 0 {
			s.from = spans[last].from
		}
		if !s.reaches(spans[last].to) {
			s.to = spans[last].to
		}
	}
	*set = slices.Replace(spans, first, last, s)
}

// find returns the span that holds key.
func (set spanSet) find(key []byte) (span, bool) {
	i := sort.Search(len(set), func(i int) bool { return set[i].endsAfter(key) })
	if i == len(set) || bytes.Compare(key, set[i].from) < 0 {
		return span{}, false
	}
	return set[i], true
}

func (set spanSet) holds(key []byte) bool {
	_, ok := set.find(key)
	return ok
}

// A spanUnion is the keys of several sets, which it shares with their owners.
type spanUnion []spanSet

func (u spanUnion) with(set spanSet) spanUnion {
	if len(set) == 0 {
		return u
	}
	return append(u, set)
}

// find returns a span that holds key.
func (u spanUnion) find(key []byte) (span, bool) {
	for _, set := range u {
		if s, ok := set.find(key); ok {
			return s, true
		}
	}
	return span{}, false
}

// covers reports whether the union holds all of a range in etcd's notation. As
// in etcd, a backward range needs every key between its ends, and some just before.
func (u spanUnion) covers(key, end []byte) bool {
	if len(end) == 0 {
		_, ok := u.find(key)
		return ok
	}
	wanted := spanOf(key, end)
	if wanted.empty() {
		wanted = span{end, successor(key)}
		if !slices.ContainsFunc(u, func(set spanSet) bool { return set.leadsUpTo(end) }) {
			return false
		}
	}
	for {
		s, ok := u.find(wanted.from)
		if !ok || s.reaches(wanted.to) {
			return ok
		}
		wanted.from = s.to
	}
}

// leadsUpTo reports whether a span starts before key and reaches it.
func (set spanSet) leadsUpTo(key []byte) bool {
	i := sort.Search(len(set), func(i int) bool { return set[i].reaches(key) })
	return i < len(set) && bytes.Compare(set[i].from, key) < 0
}
