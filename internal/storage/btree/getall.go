package btree

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/memory"
)

// A lookup spends most of its time waiting for memory, some twenty times over. So GetAll takes
// several along side by side. Each asks for what it needs next, and the others go on meanwhile.
const lanes = 16

// A Lookup is a key, and what Get returns for it.
type Lookup struct {
	Key, Value []byte
	Err        error
}

// A lane is one lookup on its way down.
type lane struct {
	*Lookup
	at   child
	ref  pageRef // of the page that is to be searched
	page page

	// The search has come down to the entries from low to before high.
	suffix    []byte
	low, high int
	found     bool
}

// GetAll is Get for many keys, at a fraction of the cost.
func (s *Snapshot) GetAll(tree int, lookups []Lookup) {
	t := s.trees[tree]
	if t.top.page.serial == 0 {
		return
	}
	var room [lanes]lane
	var pointers [lanes]*lane
	for some := range slices.Chunk(lookups, lanes) {
		open := pointers[:len(some)]
		for i := range some {
			room[i].Lookup, room[i].at, open[i] = &some[i], t.top, &room[i]
		}
		for height := t.height; height > 0; height-- {
			if height == groupHeight {
				open = s.throughBuffers(open)
			}
			open = s.throughBranches(open)
		}
		s.throughLeaves(open)
	}
}

// throughBuffers ends the lookups whose keys are in their groups' buffers, and returns the others.
func (c *contents) throughBuffers(open []*lane) []*lane {
	for _, l := range open {
		l.ref = l.at.buffer
	}
	c.searchBranches(open)
	return slices.DeleteFunc(open, func(l *lane) bool {
		if l.found {
			_, encoded := splitBuffered(l.page.value(l.low))
			l.Value = decodeCell(encoded).value
		}
		return l.found || l.Err != nil
	})
}

// throughBranches takes lookups one level down, and returns those that go on.
func (c *contents) throughBranches(open []*lane) []*lane {
	for _, l := range open {
		l.ref = l.at.page
	}
	c.searchBranches(open)
	return slices.DeleteFunc(open, func(l *lane) bool {
		if !l.found {
			l.low--
		}
		if l.low >= 0 {
			l.at = decodeChild(l.page.value(l.low))
		}
		return l.low < 0
	})
}

func (c *contents) searchBranches(open []*lane) {
	c.prefetchPages(open)
	for _, l := range open {
		l.page, l.Err = c.branch(l.ref)
		l.begin()
	}
	search(open)
}

func (c *contents) throughLeaves(open []*lane) {
	for _, l := range open {
		l.ref = l.at.page
	}
	c.prefetchPages(open)
	b := smallBuffers.get()
	defer smallBuffers.put(b)
	open = slices.DeleteFunc(open, func(l *lane) (borrowed bool) {
		if l.page, borrowed, l.Err = c.leaf(l.ref, b); !borrowed {
			l.begin()
		} else if i, found := l.page.search(l.Key); found { // it has just been read, and so is at hand
			l.Value = bytes.Clone(decodeCell(l.page.value(i)).value)
		}
		return borrowed
	})
	search(open)
	for _, l := range open {
		if l.found {
			l.Value = decodeCell(l.page.value(l.low)).value
		}
	}
}

// prefetchPages follows the cache's pointers to the start of each page.
func (c *contents) prefetchPages(open []*lane) {
	if len(open) == 0 || open[0].ref == open[len(open)-1].ref {
		return // at the top, or with one lane
	}
	s := c.source()
	for step := range prefetchSteps {
		for _, l := range open {
			s.cache.prefetch(s.pageKey(l.ref.serial), step)
		}
	}
}

// begin sets out to search the lane's page.
func (l *lane) begin() {
	l.suffix, l.low, l.high = l.page.narrow(l.Key)
	l.found = false
	if l.low < l.high {
		memory.Prefetch(&l.page.offsets[len(l.page.offsets)/2])
	}
}

// search is page.search for each lane, one comparison at a time.
func search(open []*lane) {
	for _, l := range open {
		l.prefetchMiddle()
	}
	for more := true; more; {
		more = false
		for _, l := range open {
			if l.low < l.high {
				l.low, l.high, l.found = l.page.halve(l.suffix, l.low, l.high)
				l.prefetchMiddle()
				more = true
			}
		}
	}
}

func (l *lane) prefetchMiddle() {
	const usualEntry = 48
	if l.low < l.high {
		rest := l.page.body[l.page.offset((l.low+l.high)/2):]
		memory.PrefetchBytes(rest[:min(len(rest), usualEntry)])
	}
}
