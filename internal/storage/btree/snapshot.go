package btree

import (
	"bytes"
	"io"
)

// A Snapshot is one commit of a file. The extents that it reaches are not reused
// until it is released. The bytes that it returns must not be changed, and stay
// valid for good unless a method says otherwise.
type Snapshot struct {
	contents
	file  *File
	root  root
	usage Usage
	// durable is the number of the commit that root's manifests belong to. A draft has a higher one of its own.
	durable uint64
}

// Usage says how a file's bytes were spent at one commit.
type Usage struct {
	File    int64 // the file's length
	Live    int64 // what an image of the commit takes, roughly
	Garbage int64 // in dead records, which the cleaner has yet to remove
	Pinned  int64 // in extents that only older snapshots reach
	Written Written
}

// Label returns the label of the commit.
func (s *Snapshot) Label() Label { return s.label }

// IsDraft reports whether no root named the snapshot when it was made.
func (s *Snapshot) IsDraft() bool { return s.durable != s.root.Commit }

// Format returns that of the commit.
func (s *Snapshot) Format() Format { return s.format }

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
	r, err := w.read(s.pool(recordHeap), id)
	return r.data, err
}

// RecordSize returns a record's length without reading it, or -1 if there is none with that ID.
func (s *Snapshot) RecordSize(id ID) (int, error) {
	var at spot
	if err := at.find(s.pool(recordHeap), id); at.table == nil {
		return -1, err
	}
	return at.size - checksumSize, nil
}

// Totals adds up a tree's entries in [from, to), in logarithmic time. A nil to means no end.
func (s *Snapshot) Totals(tree int, from, to []byte) (totals Totals, err error) {
	if to == nil || bytes.Compare(from, to) < 0 {
		err = s.addUp(&totals, s.trees[tree].top, s.trees[tree].height, from, to)
	}
	return totals, err
}

// addUp adds a subtree's entries in [from, to) to totals. It reads only the pages that have one of those bounds.
func (c *contents) addUp(totals *Totals, at child, height int, from, to []byte) error {
	if at.page.serial == 0 || len(from) == 0 && to == nil {
		totals.include(at.totals, 1)
		return nil
	}
	if height == 0 {
		b := smallBuffers.get()
		defer smallBuffers.put(b)
		leaf, err := c.leaf(at.page, b)
		for i, end := leaf.within(from, to); i < end; i++ {
			totals.Add(decodeCell(leaf.value(i)).weight, 1)
		}
		return err
	}
	for _, ref := range at.stack() {
		buffered, err := c.buffered(ref.pageRef)
		if err != nil {
			return err
		}
		for i, end := buffered.within(from, to); i < end; i++ {
			totals.addBuffered(buffered.value(i))
		}
	}
	branch, err := c.branch(at.page)
	last := branch.count - 1
	if to != nil {
		last = branch.route(to)
	}
	for i := max(branch.route(from), 0); i <= last && err == nil; i++ {
		var end []byte
		if i == last {
			end = to
		}
		err = c.addUp(totals, decodeChild(branch.value(i)), height-1, from, end)
		from = nil
	}
	return err
}
