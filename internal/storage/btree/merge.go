package btree

import (
	"bytes"
	"errors"
	"slices"
)

// A Merge rewrites windows of extents without their dead records. The file's writer plans it and
// adopts the result. In between, Copy may run on any goroutine while the writer goes on committing.
type Merge struct {
	file  *File
	parts []mergePart
	held  map[int64]bool // the offsets of the sources, whose space must not be reused meanwhile
	step  Cleaning
	err   error
}

// A mergePart is one window.
type mergePart struct {
	heap    int
	sources []*extent // as they were when it was planned
	written []*extent
}

func newMerge(f *File) *Merge { return &Merge{file: f, held: map[int64]bool{}} }

// add plans to merge a heap's extents from first to before end.
func (m *Merge) add(heap, first, end int) {
	p := mergePart{heap: heap}
	for _, e := range m.file.heaps[heap].extents[first:end] {
		own := *e
		own.dead = bytes.Clone(e.dead)
		p.sources, m.held[e.Offset] = append(p.sources, &own), true
	}
	m.parts = append(m.parts, p)
}

func (m *Merge) holds(r run) bool { return m != nil && m.held[r.offset] }

// Copy writes the new extents, and syncs them. EndClean returns its error. After each source it
// calls between, unless that is nil, which may pause it or end it.
//
// Beside commits, device must be the file opened a second time. The system reports a lost
// write once to each that has the file open, and a commit must hear of its own.
func (m *Merge) Copy(device Device, between func() error) {
	for i := range m.parts {
		if m.err = m.parts[i].copyLive(m.file, device, between); m.err != nil {
			return
		}
	}
	m.err = m.file.syncMerge(device)
}

// syncMerge syncs what a merge has written. A full disk may drop a write and tell only the next,
// so a merge that is refused could otherwise hide the loss of an earlier one.
func (f *File) syncMerge(device Device) error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if err := device.Sync(stepCleanSync); err != nil {
		// The cause is kept as text alone: a failed sync is final, even for lack of space.
		f.syncErr = errors.New("sync the cleaner's work: " + err.Error())
	}
	return f.syncErr
}

func (p *mergePart) copyLive(f *File, device Device, between func() error) (err error) {
	a := appender{file: f, device: device, part: MovedRecords}
	if p.heap < recordHeap {
		a.part = MovedPages
	}
	b := extentBuffers.get()
	defer extentBuffers.put(b)
	for _, e := range p.sources {
		whole, err := e.readWhole(device, b)
		if err == nil {
			err = e.eachLive(whole, func(_ slot, r record) error { return a.add(r) })
		}
		if err == nil && between != nil {
			err = between()
		}
		if err != nil {
			p.written = a.abandon()
			return err
		}
	}
	p.written, err = a.finish()
	return err
}

// adopt puts the new extents in place of their sources, or lets go of them if the copy failed.
func (m *Merge) adopt() error {
	f := m.file
	for _, p := range m.parts {
		for _, e := range p.written {
			if e.born = f.nextCommit(); m.err != nil {
				f.retire(e)
			}
		}
		if m.err == nil {
			if err := p.adopt(f); err != nil {
				return err
			}
		}
	}
	return m.err
}

func (p *mergePart) adopt(f *File) error {
	h := &f.heaps[p.heap]
	first, _ := slices.BinarySearchFunc(h.firsts, p.sources[0].First, ID.Compare)
	end := h.holder(p.sources[len(p.sources)-1].First) + 1
	late, err := p.lateDeaths(h, h.extents[first:end])
	if err != nil {
		return err
	}
	for _, e := range h.extents[first:end] {
		f.retire(e)
	}
	before := measure(slices.Values(p.sources))
	for _, e := range p.written {
		e.deaths = before.deaths * float64(e.live()) / float64(before.live+before.garbage)
	}
	h.replace(first, end, p.written)
	for _, id := range late {
		if _, err := kill(f.heaps[p.heap:][:1], id, f.nextCommit()); err != nil {
			return err
		}
	}
	return nil
}

// lateDeaths returns the records that have died since the plan. now is the sources that have not died whole.
func (p *mergePart) lateDeaths(h *heap, now []*extent) (late []ID, err error) {
	for _, source := range p.sources {
		var e *extent
		if len(now) > 0 && now[0].number == source.number {
			if e, now = now[0], now[1:]; e.LiveCount == source.LiveCount {
				continue
			}
		}
		t, err := h.table(source)
		if err != nil {
			return nil, err
		}
		for c := t.start(); c.next(); {
			if !source.dead.has(c.index) && (e == nil || e.dead.has(c.index)) {
				late = append(late, c.id)
			}
		}
	}
	return late, nil
}

// merge rewrites the live records of a heap's extents from first to before end, at once.
func (c *cleaner) merge(heap, first, end int) error {
	m := newMerge(c.file)
	m.add(heap, first, end)
	m.Copy(c.file.device, nil)
	return m.adopt()
}
