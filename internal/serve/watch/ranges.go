package watch

import (
	"cmp"
	"math/rand/v2"
)

// A node is the root of an interval tree that is kept in balance as a treap. It finds the
// spans that hold a key in time that depends only logarithmically on the rest.
type node struct {
	span
	groups      *group
	reach       string // the largest end in this subtree
	priority    uint32
	left, right *node
}

func (n *node) match(key []byte, groups []*group) []*group {
	for ; n != nil && before(key, n.reach); n = n.right {
		groups = n.left.match(key, groups)
		if string(key) < n.start {
			break
		}
		if before(key, n.end) {
			groups = n.groups.appendTo(groups)
		}
	}
	return groups
}

func (n *node) find(s span) *node {
	for n != nil {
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

// with returns the tree in which a span has those groups, or is absent if there are none.
func (n *node) with(s span, groups *group) *node {
	switch found := n.find(s); {
	case groups == nil:
		return without(n, found)
	case found != nil:
		found.groups = groups
		return n
	}
	below, above := split(n, s)
	return join(join(below, &node{span: s, groups: groups, reach: s.end, priority: rand.Uint32()}), above)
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
		if child != nil && n.reach != "" && before(n.reach, child.reach) {
			n.reach = child.reach
		}
	}
	return n
}
