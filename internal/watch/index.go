package watch

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/swapline/swapline/internal/state"
)

// A span is the keys in [start, end). A nil end has no bound.
type span struct{ start, end []byte }

func spanOf(key, rangeEnd []byte) span {
	start, end := state.Bounds(key, rangeEnd)
	return span{start, end}
}

func (s span) empty() bool { return !before(s.start, s.end) }

func (s span) has(key []byte) bool { return bytes.Compare(key, s.start) >= 0 && before(key, s.end) }

func (s span) compare(other span) int {
	return cmp.Or(bytes.Compare(s.start, other.start), bytes.Compare(s.end, other.end))
}

func before(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

// An index finds the watchers of a key in time that depends on how many there
// are, and only logarithmically on the rest. It is an interval tree kept in
// balance as a treap, with one node for all the watchers of the same span.
type index struct {
	root     *node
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
		below, above := split(x.root, w.span)
		x.root = join(join(below, n), above)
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
		x.root = without(x.root, n)
	}
}

// match appends to groups the watchers of each span that holds key.
func (x *index) match(key []byte, groups [][]*watcher) [][]*watcher {
	return x.root.match(key, groups)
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
	for n := x.root; n != nil; {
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
