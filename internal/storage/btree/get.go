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
	key    hashedKey
	at     child                   // has no page once the lookup has ended
	blocks [1 + mostBuffers]*block // of the child's page and buffers, if they seem to be cached
	found  cell
	err    error
}

func (l *lane) ended() bool { return l.at.page.serial == 0 }

// Get returns a key's value and weight, or nil if it is absent. An empty value is not nil.
func (s *Snapshot) Get(tree int, key []byte) (value []byte, weight uint32, err error) {
	one := [...]lane{{key: hashed(key)}}
	s.lookUp(&s.trees[tree], one[:])
	return one[0].found.value, one[0].found.weight, one[0].err
}

// GetAll is Get for many keys, at a fraction of the cost.
func (s *Snapshot) GetAll(tree int, lookups []Lookup) {
	var room [lanes]lane
	for some := range slices.Chunk(lookups, lanes) {
		for i := range some {
			room[i].key = hashed(some[i].Key)
		}
		s.lookUp(&s.trees[tree], room[:len(some)])
		for i := range some {
			some[i].Value, some[i].Weight, some[i].Err = room[i].found.value, room[i].found.weight, room[i].err
		}
	}
}

// lookUp takes lanes, whose keys are set, down a tree.
func (c *contents) lookUp(t *tree, all []lane) {
	for i := range all {
		all[i].at, all[i].found, all[i].err = t.top, cell{}, nil
	}
	for height := t.height; height >= 0; height-- {
		if height <= groupHeight && t.height > 0 { // the pages above are so few that the processor has them
			c.source().prefetch(all)
		}
		for i := range all {
			l := &all[i]
			if !l.ended() && !c.descend(l, height) {
				l.at.page, l.at.depth = pageRef{}, 0
			}
		}
	}
}

// descend takes a lookup one level down, and reports whether it has to go on.
func (c *contents) descend(l *lane, height int) (goesOn bool) {
	if height == 0 {
		l.found, l.err = c.findInLeaf(l.at.page, l.key)
		return false
	}
	var buffered bool
	l.found, buffered, l.err = c.findBuffered(&l.at, l.key)
	if buffered || l.err != nil {
		return false
	}
	var branch page
	branch, l.err = c.branch(l.at.page)
	place := branch.route(l.key.bytes)
	if place < 0 {
		return false
	}
	l.at.decode(branch.value(place))
	return true
}

// prefetch follows each lane's pointers from the cache's slots to what it will search.
func (s *source) prefetch(all []lane) {
	for i := range all {
		for page := range all[i].at.pages() {
			set, _ := s.cache.set(s.pageKey(all[i].at.serial(page)))
			memory.Prefetch(&set[0])
		}
	}
	for i := range all {
		l := &all[i]
		for page := range l.at.pages() {
			l.blocks[page] = s.cache.guess(s.pageKey(l.at.serial(page)))
			memory.Prefetch(l.blocks[page])
		}
	}
	for i := range all {
		for _, b := range all[i].blocks[:all[i].at.pages()] {
			b.prefetchSearch(all[i].key)
		}
	}
	if len(all) == 1 { // which has nothing to do meanwhile
		return
	}
	for i := range all {
		for _, b := range all[i].blocks[:all[i].at.pages()] {
			b.prefetchEntry(all[i].key)
		}
	}
}

// pages counts the child's page and its buffers.
func (c *child) pages() int { return int(min(c.page.serial, 1)) + c.depth }

// serial returns that of the child's page for zero, and then those of its buffers.
func (c *child) serial(page int) uint64 {
	if page == 0 {
		return c.page.serial
	}
	return c.buffers[page-1].serial
}
