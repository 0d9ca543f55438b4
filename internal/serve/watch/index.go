package watch

import (
	"cmp"
	"slices"

	"github.com/swapline/swapline/internal/state"
)

// longestPrefix is the longest that is found by its hash, which bounds the work for one key.
const longestPrefix = 256

// A span is the keys in [start, end). An empty end has no bound.
type span struct{ start, end string }

func spanOf(key, rangeEnd []byte) span {
	start, end := state.Bounds(key, rangeEnd)
	return span{string(start), string(end)}
}

func (s span) empty() bool { return !before(s.start, s.end) }

func (s span) has(key []byte) bool { return string(key) >= s.start && before(key, s.end) }

func (s span) compare(other span) int {
	return cmp.Or(cmp.Compare(s.start, other.start), cmp.Compare(s.end, other.end))
}

func before[Key string | []byte](key Key, end string) bool { return end == "" || string(key) < end }

func (s span) isOneKey() bool {
	n := len(s.start)
	return len(s.end) == n+1 && s.end[n] == 0 && s.end[:n] == s.start
}

func (s span) isShortPrefix() bool {
	last := len(s.start) - 1
	return last >= 0 && last < longestPrefix && len(s.end) == len(s.start) && s.end[:last] == s.start[:last] && int(s.end[last]) == int(s.start[last])+1
}

// A group is the watchers of one index that take the same events in the same form.
type group struct {
	selection
	from    int64 // no member is due an earlier revision
	members []*watcher
	index   *index
	sibling *group // the next with the same span
	dense   bool   // its last feed had denseBytes
	feed    *feed  // what the current delivery has for it
}

// An index finds the groups that watch a key. Nearly all watch one key or a prefix, and take a
// lookup in a hash table: one for keys, and one for each length of prefix. Other ranges are in a tree.
type index struct {
	keys     map[string]*group
	prefixes []prefixTable // shortest first; none is empty
	ranges   *node
}

type prefixTable struct {
	length int
	groups map[string]*group
}

func (x *index) empty() bool { return x.keys == nil && len(x.prefixes) == 0 && x.ranges == nil }

func (x *index) add(w *watcher) {
	first := x.find(w.span)
	g := first
	for g != nil && g.selection != w.selection {
		g = g.sibling
	}
	if g == nil {
		g = &group{selection: w.selection, index: x, sibling: first, from: w.next}
		x.set(w.span, g)
	}
	g.from = min(g.from, w.next)
	w.selection, w.group, w.slot = g.selection, g, int32(len(g.members)) // so they share the keys' memory
	g.members = append(g.members, w)
}

// remove moves another watcher into w's slot.
func (x *index) remove(w *watcher) {
	g, last := w.group, len(w.group.members)-1
	g.members[w.slot] = g.members[last]
	g.members[w.slot].slot = w.slot
	g.members[last], g.members, w.group = nil, g.members[:last], nil
	if last > 0 {
		return
	}
	other := x.find(g.span)
	if other == g {
		x.set(g.span, g.sibling)
		return
	}
	for other.sibling != g {
		other = other.sibling
	}
	other.sibling = g.sibling
}

// match appends the groups whose spans hold key.
func (x *index) match(key []byte, groups []*group) []*group {
	groups = x.keys[string(key)].appendTo(groups)
	for _, table := range x.prefixes {
		if table.length > len(key) {
			break
		}
		groups = table.groups[string(key[:table.length])].appendTo(groups)
	}
	return x.ranges.match(key, groups)
}

func (g *group) appendTo(groups []*group) []*group {
	for ; g != nil; g = g.sibling {
		groups = append(groups, g)
	}
	return groups
}

// find returns the first group of a span, or nil.
func (x *index) find(s span) *group {
	switch {
	case s.isOneKey():
		return x.keys[s.start]
	case s.isShortPrefix():
		if place, ok := x.tableOf(s); ok {
			return x.prefixes[place].groups[s.start]
		}
	default:
		if n := x.ranges.find(s); n != nil {
			return n.groups
		}
	}
	return nil
}

// set says which group is the first of a span. With none, the span leaves the index.
func (x *index) set(s span, first *group) {
	switch {
	case s.isOneKey():
		x.keys = withGroup(x.keys, s.start, first)
	case s.isShortPrefix():
		place, ok := x.tableOf(s)
		if !ok {
			x.prefixes = slices.Insert(x.prefixes, place, prefixTable{length: len(s.start)})
		}
		table := &x.prefixes[place]
		if table.groups = withGroup(table.groups, s.start, first); table.groups == nil {
			x.prefixes = slices.Delete(x.prefixes, place, place+1)
		}
	default:
		x.ranges = x.ranges.with(s, first)
	}
}

func (x *index) tableOf(prefix span) (place int, ok bool) {
	return slices.BinarySearchFunc(x.prefixes, len(prefix.start), func(t prefixTable, length int) int { return cmp.Compare(t.length, length) })
}

// withGroup sets or deletes an entry. An empty table is nil, so that its memory is freed.
func withGroup(table map[string]*group, key string, g *group) map[string]*group {
	if g == nil {
		if delete(table, key); len(table) == 0 {
			return nil
		}
		return table
	}
	if table == nil {
		table = map[string]*group{}
	}
	table[key] = g
	return table
}
