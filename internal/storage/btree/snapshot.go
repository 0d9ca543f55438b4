package btree

import (
	"bytes"
	"io"
	"slices"
)

// A Snapshot is one commit of a file. The extents that it reaches are not reused
// until it is released. The bytes that it returns must not be changed, and stay
// valid for good unless a method says otherwise.
type Snapshot struct {
	contents
	file  *File
	root  root
	usage Usage
}

// Usage says how a file's bytes were spent at one commit.
type Usage struct {
	File    int64 // the file's length
	Live    int64 // what an image of the commit takes, roughly
	Garbage int64 // in dead records, which the cleaner has yet to remove
	Pinned  int64 // in extents that only older snapshots reach
}

// Label returns the label of the commit.
func (s *Snapshot) Label() Label { return s.label }

// Usage returns how the file's bytes were spent at the commit.
func (s *Snapshot) Usage() Usage { return s.usage }

// Release ends the use of the snapshot. It never waits for I/O.
func (s *Snapshot) Release() { s.file.pins.remove(s.root.Commit) }

// Through returns the same commit, read through another reader of the same file.
// It is valid until s is released, and needs no release of its own.
func (s *Snapshot) Through(device io.ReaderAt) *Snapshot {
	other, source := *s, *s.source()
	source.device = device
	for i := range other.heaps {
		other.heaps[i].source = &source
	}
	return &other
}

// Record returns a record, or nil if there is none with that ID. Without a window it allocates.
func (s *Snapshot) Record(id ID, w *Window) ([]byte, error) {
	if w == nil {
		w = new(Window)
	}
	r, err := w.read(&s.heaps[recordHeap], id)
	return r.data, err
}

// RecordSize returns a record's length without reading it, or -1 if there is none with that ID.
func (s *Snapshot) RecordSize(id ID) (int, error) {
	_, t, at, err := s.heaps[recordHeap].find(id)
	if t == nil {
		return -1, err
	}
	return at.size - checksumSize, nil
}

// ScanRecords visits the records from an ID on, in order, until visit returns
// false. A record's bytes are valid only during its visit.
func (s *Snapshot) ScanRecords(from ID, visit func(ID, []byte) bool) error {
	return s.heaps[recordHeap].scan(from, visit)
}

// Get returns a key's value and weight, or nil if it is absent. An empty value is not nil.
func (s *Snapshot) Get(tree int, key []byte) (value []byte, weight uint32, err error) {
	var found cell
	for at, height := s.trees[tree].top, s.trees[tree].height; at.page.serial != 0; height-- {
		found, at, err = s.descend(at, height, key)
	}
	return found.value, found.weight, err
}

// descend takes a lookup one level down. It gives the child in which to go on, or else the key's cell if there is one.
func (c *contents) descend(at child, height int, key []byte) (found cell, next child, err error) {
	if at.page.serial == 0 {
		return cell{}, child{}, nil
	} else if height == 0 {
		found, err = c.findInLeaf(at.page, key)
		return found, child{}, err
	}
	buffered, err := c.inner(at.buffer, bufferBlock)
	if err != nil {
		return cell{}, child{}, err
	}
	inner, err := c.inner(at.page, branchBlock)
	if err != nil {
		return cell{}, child{}, err
	}
	if height == groupHeight { // those above are so few that the processor has them
		inner.prefetchSearch(key)
	}
	if value, ok := buffered.find(key); ok {
		_, encoded := splitBuffered(value)
		return decodeCell(encoded), child{}, nil
	}
	branch := inner.page()
	if i := branch.route(key); i >= 0 {
		next = decodeChild(branch.value(i))
	}
	return cell{}, next, nil
}

// Totals adds up a tree's entries in [from, to), in logarithmic time. A nil to means no end.
func (s *Snapshot) Totals(tree int, from, to []byte) (Totals, error) {
	t := s.trees[tree]
	if to != nil && bytes.Compare(from, to) >= 0 {
		return Totals{}, nil
	}
	before, err := s.totalsBefore(t, from)
	totals := t.top.totals
	if err == nil && to != nil {
		totals, err = s.totalsBefore(t, to)
	}
	totals.include(before, -1)
	return totals, err
}

func (s *Snapshot) totalsBefore(t tree, key []byte) (totals Totals, err error) {
	at := t.top
	for range t.height {
		buffered, err := s.buffered(at.buffer)
		if err != nil {
			return totals, err
		}
		end, _ := buffered.search(key)
		for i := range end {
			totals.addBuffered(buffered.value(i))
		}
		branch, err := s.branch(at.page)
		if end = branch.route(key); end < 0 {
			return totals, err
		}
		for i := range end {
			totals.include(decodeChild(branch.value(i)).totals, 1)
		}
		at = decodeChild(branch.value(end))
	}
	if at.page.serial == 0 {
		return totals, nil
	}
	b := smallBuffers.get()
	defer smallBuffers.put(b)
	leaf, err := s.leaf(at.page, b)
	end, _ := leaf.search(key)
	for i := range end {
		totals.Add(decodeCell(leaf.value(i)).weight, 1)
	}
	return totals, err
}

// Scan visits a tree's keys in [from, to) in order, until visit returns false. A nil to means no end.
func (s *Snapshot) Scan(tree int, from, to []byte, visit func(key, value []byte) bool) error {
	return s.ScanWeights(tree, from, to, func(key, value []byte, _ uint32) bool { return visit(key, value) })
}

// ScanWeights is Scan with each entry's weight.
func (s *Snapshot) ScanWeights(tree int, from, to []byte, visit func(key, value []byte, weight uint32) bool) error {
	t := s.trees[tree]
	if t.top.page.serial == 0 {
		return nil
	}
	walk := scanner{contents: &s.contents, from: from, to: to, visit: visit}
	return walk.subtree(t.top, t.height)
}

// A scanner is one call of Scan.
type scanner struct {
	*contents
	from, to []byte
	visit    func(key, value []byte, weight uint32) bool
	done     bool
	keys     []byte // room for the keys that are put together from prefix and suffix

	// The buffer of the group that is being visited, and the next entry in it.
	buffered     page
	nextBuffered int
	bufferedKey  []byte // nil past the end
}

func (s *scanner) subtree(at child, height int) (err error) {
	if height == 0 {
		return s.visitLeaf(at.page)
	}
	branch, err := s.branch(at.page)
	if err != nil {
		return err
	}
	if s.buffered, err = s.contents.buffered(at.buffer); err != nil {
		return err
	}
	first, _ := s.buffered.search(s.from)
	s.moveInBuffer(first)
	for i := max(branch.route(s.from), 0); i < branch.count && !s.done; i++ {
		if err := s.subtree(decodeChild(branch.value(i)), height-1); err != nil {
			return err
		}
	}
	for s.bufferedKey != nil && !s.done {
		s.emitBuffered()
	}
	return nil
}

func (s *scanner) visitLeaf(ref pageRef) error {
	leaf, err := s.leaf(ref, new(buffer)) // whose bytes the visitor may keep
	for i, _ := leaf.search(s.from); i < leaf.count && !s.done; i++ {
		suffix, value := leaf.entry(i)
		key, sign := s.join(leaf.prefix, suffix), 1
		for s.bufferedKey != nil && sign != 0 && !s.done {
			if sign = bytes.Compare(s.bufferedKey, key); sign > 0 {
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

func (s *scanner) moveInBuffer(i int) {
	if s.nextBuffered, s.bufferedKey = i, nil; i < s.buffered.count {
		suffix, _ := s.buffered.cut(i)
		s.bufferedKey = s.join(s.buffered.prefix, suffix)
	}
}

func (s *scanner) emitBuffered() {
	_, encoded := splitBuffered(s.buffered.value(s.nextBuffered))
	s.emit(s.bufferedKey, encoded)
	s.moveInBuffer(s.nextBuffered + 1)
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
	const least, most = 96, 16 << 10
	if size := len(prefix) + len(suffix); size >= cap(s.keys)-len(s.keys) {
		s.keys = make([]byte, 0, max(size, min(2*cap(s.keys), most), least))
	}
	start := len(s.keys)
	s.keys = append(append(s.keys, prefix...), suffix...)
	return slices.Clip(s.keys[start:])
}
