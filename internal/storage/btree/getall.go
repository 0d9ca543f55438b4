package btree

import (
	"slices"

	"github.com/swapline/swapline/internal/memory"
)

// A lookup spends most of its time waiting for memory. So GetAll takes several along side
// by side. Each asks for what it needs next, and the others go on meanwhile.
const lanes = 16

// A Lookup is a key, and what Get returns for it.
type Lookup struct {
	Key, Value []byte
	Weight     uint32
	Err        error
}

// A lane is one lookup on its way down.
type lane struct {
	*Lookup
	at     child
	blocks [2]*block // of the child's page and buffer, if they seem to be cached
}

// GetAll is Get for many keys, at a fraction of the cost.
func (s *Snapshot) GetAll(tree int, lookups []Lookup) {
	t := s.trees[tree]
	var room [lanes]lane
	for some := range slices.Chunk(lookups, lanes) {
		open := room[:len(some)]
		for i := range some {
			open[i] = lane{Lookup: &some[i], at: t.top}
		}
		for height := t.height; height >= 0; height-- {
			if height <= groupHeight {
				s.source().prefetch(open)
			}
			left := open[:0]
			for _, l := range open {
				var found cell
				if found, l.at, l.Err = s.descend(l.at, height, l.Key); l.at.page.serial != 0 {
					left = append(left, l)
				}
				l.Value, l.Weight = found.value, found.weight
			}
			open = left
		}
	}
}

// prefetch follows each lane's pointers from the cache's slots to what it will search.
func (s *source) prefetch(open []lane) {
	for i := range open {
		for _, ref := range open[i].at.refs() {
			set, _ := s.cache.set(s.pageKey(ref.serial))
			memory.Prefetch(&set[0])
		}
	}
	for i := range open {
		for j, ref := range open[i].at.refs() {
			open[i].blocks[j] = s.cache.guess(s.pageKey(ref.serial))
			memory.Prefetch(open[i].blocks[j])
		}
	}
	for i := range open {
		for _, b := range open[i].blocks {
			b.prefetchSearch(open[i].Key)
		}
	}
	for i := range open {
		open[i].blocks[0].prefetchEntry(open[i].Key)
	}
}

func (c *child) refs() [2]pageRef { return [2]pageRef{c.page, c.buffer} }
