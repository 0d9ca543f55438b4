package btree

import (
	"bytes"
	"slices"
)

// A Visitor takes a tree's entry, and reports whether the scan is to go on.
type Visitor func(key, value []byte, weight uint32) bool

// Scan visits a tree's keys in [from, to) in order, until visit returns false. A nil to means no end.
func (s *Snapshot) Scan(tree int, from, to []byte, visit func(key, value []byte) bool) error {
	return s.ScanWeights(tree, from, to, func(key, value []byte, _ uint32) bool { return visit(key, value) })
}

// ScanWeights is Scan with each entry's weight.
func (s *Snapshot) ScanWeights(tree int, from, to []byte, visit Visitor) error {
	walk := scanner{contents: &s.contents, from: from, to: to, visit: visit}
	return walk.subtree(&s.trees[tree].top, s.trees[tree].height)
}

// ScanWeighted is ScanWeights, except that it passes over the subtrees in which no entry has a weight.
func (s *Snapshot) ScanWeighted(tree int, from, to []byte, visit Visitor) error {
	walk := scanner{contents: &s.contents, from: from, to: to, visit: visit, onlyWeighted: true}
	return walk.subtree(&s.trees[tree].top, s.trees[tree].height)
}

// A scanner is one call of Scan.
type scanner struct {
	*contents
	from, to     []byte
	visit        Visitor
	onlyWeighted bool
	done         bool
	keys         []byte // room for the keys that are put together from prefix and suffix

	// The buffers of the group that is being visited, and the one of them that has the next entry, if any has.
	buffers [mostBuffers]bufferCursor
	next    int
}

// A bufferCursor is on an entry of a buffer.
type bufferCursor struct {
	page
	place int
	key   []byte // nil past the end
}

// buffered returns the key of the buffers' next entry, or nil.
func (s *scanner) buffered() []byte { return s.buffers[s.next].key }

func (s *scanner) subtree(at *child, height int) error {
	if at.page.serial == 0 || s.onlyWeighted && at.totals.Count == 0 {
		return nil
	}
	if height == 0 {
		return s.visitLeaf(at.page)
	}
	branch, err := s.branch(at.page)
	if err != nil {
		return err
	}
	if err := s.openBuffers(at); err != nil {
		return err
	}
	var below child
	end := branch.count
	if s.onlyWeighted && s.to != nil { // the scan may meet no key that tells it to stop
		end = branch.route(s.to) + 1
	}
	for i := max(branch.route(s.from), 0); i < end && !s.done; i++ {
		below.decode(branch.value(i))
		if err := s.subtree(&below, height-1); err != nil {
			return err
		}
	}
	for s.buffered() != nil && !s.done {
		s.emitBuffered()
	}
	return nil
}

func (s *scanner) visitLeaf(ref pageRef) error {
	leaf, err := s.leaf(ref, new(buffer)) // whose bytes the visitor may keep
	for i, _ := leaf.search(s.from); i < leaf.count && !s.done; i++ {
		suffix, value := leaf.entry(i)
		key, sign := s.join(leaf.prefix, suffix), 1
		for s.buffered() != nil && sign != 0 && !s.done {
			sign = bytes.Compare(s.buffered(), key)
			if sign > 0 {
				break
			}
			s.emitBuffered()
		}
		if sign != 0 && !s.done {
			s.emit(key, value)
		}
	}
	return err
}

// openBuffers starts on a group's buffers. Those of the last group have been used up.
func (s *scanner) openBuffers(group *child) (err error) {
	for i, ref := range group.stack() {
		c := &s.buffers[i]
		c.page, err = s.contents.buffered(ref.pageRef)
		if err != nil {
			return err
		}
		first, _ := c.search(s.from)
		s.move(c, first)
	}
	s.chooseBuffer()
	return nil
}

func (s *scanner) move(c *bufferCursor, place int) {
	c.place, c.key = place, nil
	if place < c.count {
		suffix, _ := c.cut(place)
		c.key = s.join(c.prefix, suffix)
	}
}

// chooseBuffer finds the one with the lowest key, and moves past the entries that its own hides.
func (s *scanner) chooseBuffer() {
	s.next = 0
	for i := 1; i < len(s.buffers); i++ {
		newer, older := &s.buffers[i], &s.buffers[s.next]
		if newer.key == nil {
			continue
		}
		sign := bytes.Compare(newer.key, older.key)
		if sign == 0 {
			s.move(older, older.place+1)
		}
		if sign <= 0 || older.key == nil {
			s.next = i
		}
	}
}

func (s *scanner) emitBuffered() {
	c := &s.buffers[s.next]
	_, encoded := splitBuffered(c.value(c.place))
	s.emit(c.key, encoded)
	s.move(c, c.place+1)
	s.chooseBuffer()
}

func (s *scanner) emit(key, encodedCell []byte) {
	if s.to != nil && bytes.Compare(key, s.to) >= 0 {
		s.done = true
	} else if c := decodeCell(encodedCell); c.value != nil {
		s.done = !s.visit(key, c.value, c.weight)
	}
}

// join returns a whole key. Keys share allocations, which grow as the scan goes on.
func (s *scanner) join(prefix, suffix []byte) []byte {
	const least, most = 256, 16 << 10
	if size := len(prefix) + len(suffix); size >= cap(s.keys)-len(s.keys) {
		s.keys = make([]byte, 0, max(size, min(2*cap(s.keys), most), least))
	}
	start := len(s.keys)
	s.keys = append(append(s.keys, prefix...), suffix...)
	return slices.Clip(s.keys[start:])
}
