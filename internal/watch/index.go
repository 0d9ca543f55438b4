package watch

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/swapline/swapline/internal/state"
)

// A span is the keys in [start, end). A nil end has no bound.
type span struct{ start, end []byte }

func spanOf(key, rangeEnd []byte) span {
	start, end := state.Bounds(key, rangeEnd)
	return span{start, end}
}

func (s span) empty() bool { return !before(s.start, s.end) }

func (s span) compare(other span) int {
	return cmp.Or(bytes.Compare(s.start, other.start), bytes.Compare(s.end, other.end))
}

func before(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

// longestStem bounds how many lookups a key takes.
const longestStem = 64

// isKey reports whether the span is one key.
func (s span) isKey() bool {
	return len(s.end) == len(s.start)+1 && s.end[len(s.start)] == 0 && bytes.HasPrefix(s.end, s.start)
}

// stem returns a prefix of all the span's keys. It shares the span's memory, which never changes.
func (s span) stem() string {
	length := 0
	for length < min(len(s.start), len(s.end), longestStem) && s.start[length] == s.end[length] {
		length++
	}
	return shared(s.start[:length])
}

func shared(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// An index finds the watchers of a key in time that depends on how many there
// are, and only logarithmically on the rest. It has one node for all the watchers of
// the same span. Single keys are found by their hash. Ranges with the same stem share an
// interval tree, which is kept in balance as a treap and is usually tiny.
type index struct {
	keys, trees map[string]*node
	// stems counts the trees whose stem has each length, and lengths lists those that there are.
	stems   [longestStem + 1]int32
	lengths []int

	size     int
	ofCohort bool // so a watcher's cohortSlot is its place here
}

func (x *index) slot(w *watcher) *int {
	if x.ofCohort {
		return &w.cohortSlot
	}
	return &w.slot
}

type node struct {
	span
	watchers    []*watcher
	reach       []byte // the largest end in this subtree
	priority    uint32
	left, right *node
}

// add returns the watcher's slot, which remove needs.
func (x *index) add(w *watcher) (slot int) {
	n := x.find(w.span)
	if n == nil {
		n = &node{span: w.span, reach: w.end, priority: rand.Uint32()}
		x.insert(n)
	}
	n.watchers = append(n.watchers, w)
	x.size++
	return len(n.watchers) - 1
}

// remove drops the watcher from its slot, and moves another into that slot.
func (x *index) remove(w *watcher) {
	n := x.find(w.span)
	slot, last := *x.slot(w), len(n.watchers)-1
	n.watchers[slot] = n.watchers[last]
	*x.slot(n.watchers[slot]) = slot
	x.size--
	n.watchers[last] = nil
	if n.watchers = n.watchers[:last]; last == 0 {
		x.drop(n)
	}
}

func (x *index) insert(n *node) {
	if x.keys == nil {
		x.keys, x.trees = map[string]*node{}, map[string]*node{}
	}
	if n.isKey() {
		x.keys[shared(n.start)] = n
		return
	}
	stem := n.stem()
	root := x.trees[stem]
	if root == nil {
		if x.stems[len(stem)]++; x.stems[len(stem)] == 1 {
			x.lengths = append(x.lengths, len(stem))
		}
	}
	below, above := split(root, n.span)
	x.trees[stem] = join(join(below, n), above)
}

func (x *index) drop(n *node) {
	if n.isKey() {
		delete(x.keys, shared(n.start))
		return
	}
	stem := n.stem()
	if root := without(x.trees[stem], n); root != nil {
		x.trees[stem] = root
		return
	}
	delete(x.trees, stem)
	if x.stems[len(stem)]--; x.stems[len(stem)] == 0 {
		x.lengths = slices.DeleteFunc(x.lengths, func(length int) bool { return length == len(stem) })
	}
}

// match appends to groups the watchers of each span that holds key.
func (x *index) match(key []byte, groups [][]*watcher) [][]*watcher {
	if n := x.keys[string(key)]; n != nil {
		groups = append(groups, n.watchers)
	}
	for _, length := range x.lengths {
		if length <= len(key) {
			groups = x.trees[string(key[:length])].match(key, groups)
		}
	}
	return groups
}

func (n *node) match(key []byte, groups [][]*watcher) [][]*watcher {
	for ; n != nil && before(key, n.reach); n = n.right {
		groups = n.left.match(key, groups)
		if bytes.Compare(key, n.start) < 0 {
			break
		}
		if before(key, n.end) {
			groups = append(groups, n.watchers)
		}
	}
	return groups
}

func (x *index) find(s span) *node {
	if s.isKey() {
		return x.keys[shared(s.start)]
	}
	for n := x.trees[s.stem()]; n != nil; {
		switch order := s.compare(n.span); {
		case order < 0:
			n = n.left
		case order > 0:
			n = n.right
		default:
			return n
		}
	}
	return nil
}

func split(n *node, at span) (below, above *node) {
	switch {
	case n == nil:
		return nil, nil
	case n.compare(at) < 0:
		n.right, above = split(n.right, at)
		return n.mend(), above
	default:
		below, n.left = split(n.left, at)
		return below, n.mend()
	}
}

func join(below, above *node) *node {
	switch {
	case below == nil || above == nil:
		return cmp.Or(below, above)
	case below.priority > above.priority:
		below.right = join(below.right, above)
		return below.mend()
	default:
		above.left = join(below, above.left)
		return above.mend()
	}
}

func without(n, gone *node) *node {
	switch {
	case n == gone:
		return join(n.left, n.right)
	case gone.compare(n.span) < 0:
		n.left = without(n.left, gone)
	default:
		n.right = without(n.right, gone)
	}
	return n.mend()
}

// mend recomputes reach after a child has changed.
func (n *node) mend() *node {
	n.reach = n.end
	for _, child := range [...]*node{n.left, n.right} {
		if child != nil && n.reach != nil && before(n.reach, child.reach) {
			n.reach = child.reach
		}
	}
	return n
}
