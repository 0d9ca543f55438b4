package watch

import (
	"cmp"
	"slices"

	"github.com/swapline/swapline/internal/memory"
)

// indexedAtOnce is the most watchers that are put in an index between two deliveries, which takes a few milliseconds.
const indexedAtOnce = 4096

// A cohort is the watchers that are at one revision: the current ones, or some that are
// behind. They have one cursor, so a delivery moves any number of them for the cost of its events.
type cohort struct {
	next    int64 // a member's own next counts only if it is higher
	members []*watcher
	// indexes has each member in one of them. A small cohort has none until a delivery needs it.
	// A large one that joins brings its own, which is emptied into the first little by little.
	indexes []*index
	tidied  int // the seat at which that goes on
}

func (c *cohort) add(w *watcher) {
	if c.seat(w); c.indexes != nil {
		c.indexes[0].add(w)
	} else if len(c.members) >= indexedAtOnce {
		c.index()
	}
}

func (c *cohort) seat(w *watcher) {
	w.cohort, w.seat = c, int32(len(c.members))
	c.members = append(c.members, w)
}

func (c *cohort) remove(w *watcher) {
	last := len(c.members) - 1
	c.members[w.seat] = c.members[last]
	c.members[w.seat].seat = w.seat
	c.members[last], c.members = nil, c.members[:last]
	if w.group != nil {
		w.group.index.remove(w)
	}
	w.next, w.cohort = max(w.next, c.next), nil
}

// merge returns the larger of the two, or else c, with all their members and the later cursor.
func (c *cohort) merge(other *cohort) *cohort {
	if len(other.members) > len(c.members) {
		c, other = other, c
	}
	whole := len(other.members) >= indexedAtOnce // so both have indexes
	if whole {
		c.indexes = append(c.indexes, other.indexes...)
	}
	for i, w := range other.members {
		memory.PrefetchWhole(other.members[min(i+membersAhead, len(other.members)-1)])
		if w.next = max(w.next, other.next); whole {
			c.seat(w)
		} else {
			w.group = nil
			c.add(w)
		}
	}
	c.next = max(c.next, other.next)
	return c
}

func (c *cohort) index() {
	c.indexes = []*index{{}}
	for _, w := range c.members {
		c.indexes[0].add(w)
	}
}

func (c *cohort) indexed() []*index {
	if c.indexes == nil {
		c.index()
	}
	return c.indexes
}

// match appends the groups whose spans hold key.
func (c *cohort) match(key []byte, groups []*group) []*group {
	for _, x := range c.indexed() {
		groups = x.match(key, groups)
	}
	return groups
}

// tidy moves some members to the first index, and reports whether there are still others.
func (c *cohort) tidy() (more bool) {
	if len(c.indexes) <= 1 {
		return false
	}
	first := c.indexes[0]
	for range min(indexedAtOnce, len(c.members)) {
		if c.tidied <= 0 || c.tidied > len(c.members) {
			c.tidied = len(c.members)
		}
		c.tidied--
		if w := c.members[c.tidied]; w.group.index != first {
			w.group.index.remove(w)
			first.add(w)
		}
	}
	c.indexes = slices.DeleteFunc(c.indexes, func(x *index) bool { return x != first && x.empty() })
	return len(c.indexes) > 1
}

// cohorts are in order of cursor. None is empty, and no two have the same.
type cohorts []*cohort

// search returns the place of the first cohort at or after a revision.
func (cs cohorts) search(revision int64) (place int, exact bool) {
	return slices.BinarySearchFunc(cs, revision, func(c *cohort, revision int64) int { return cmp.Compare(c.next, revision) })
}

// between returns the places of the cohorts whose cursors lie in [from, end).
func (cs cohorts) between(from, end int64) (first, past int) {
	first, _ = cs.search(from)
	past, _ = cs.search(end)
	return first, max(first, past)
}

// lowest returns the lowest cursor in [from, end).
func (cs cohorts) lowest(from, end int64) (next int64, ok bool) {
	if first, past := cs.between(from, end); first < past {
		return cs[first].next, true
	}
	return 0, false
}

// at returns the cohort with that cursor, to which the caller must add a member if it is new.
func (cs *cohorts) at(next int64) *cohort {
	place, exact := cs.search(next)
	if !exact {
		*cs = slices.Insert(*cs, place, &cohort{next: next})
	}
	return (*cs)[place]
}

func (cs *cohorts) put(c *cohort) {
	if place, exact := cs.search(c.next); exact {
		(*cs)[place] = c.merge((*cs)[place])
	} else {
		*cs = slices.Insert(*cs, place, c)
	}
}

// remove takes a watcher out of its cohort, if it has one.
func (cs *cohorts) remove(w *watcher) {
	c := w.cohort
	if c == nil {
		return
	}
	if c.remove(w); len(c.members) == 0 {
		if place, exact := cs.search(c.next); exact && (*cs)[place] == c { // else it is current, or a pass has it
			*cs = slices.Delete(*cs, place, place+1)
		}
	}
}
