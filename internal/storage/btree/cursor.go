package btree

// A heapCursor goes through the live records of a heap. It reads only those that it is asked for.
type heapCursor struct {
	heap  *heap
	place int // of the extent, which is past the last once the cursor has ended
	table table
	tableCursor
	window Window
	room   *buffer // where the window's memory came from
}

func (c *heapCursor) ended() bool { return c.place >= len(c.heap.extents) }

// seek moves to the first live record at or after an ID.
func (c *heapCursor) seek(id ID) (err error) {
	c.place = max(c.heap.holder(id), 0)
	if c.ended() {
		return nil
	}
	c.table, err = c.heap.table(c.heap.extents[c.place])
	if err != nil {
		return err
	}
	var onRecord bool
	c.tableCursor, onRecord = c.table.seek(id, c.heap.guess(c.place, id))
	return c.passDead(onRecord)
}

// advance moves to the next live record.
func (c *heapCursor) advance() error { return c.passDead(c.next()) }

// passDead moves on until it is on a live record, in later extents if need be.
func (c *heapCursor) passDead(onRecord bool) (err error) {
	for ; !onRecord || c.heap.extents[c.place].dead.has(c.index); onRecord = c.next() {
		if onRecord {
			continue
		}
		c.place++
		if c.ended() {
			return nil
		}
		c.table, err = c.heap.table(c.heap.extents[c.place])
		if err != nil {
			return err
		}
		c.tableCursor = c.table.start()
	}
	return nil
}

// skipTo is seek for an ID that is mostly near, and never goes back.
func (c *heapCursor) skipTo(id ID) (err error) {
	if next := c.place + 1; next < len(c.heap.firsts) && c.heap.firsts[next].Compare(id) <= 0 {
		return c.seek(id)
	}
	for err == nil && !c.ended() && c.id.Compare(id) < 0 {
		err = c.advance()
	}
	return err
}

// read returns the cursor's record. While those that are read lie close together, it reads ever further ahead.
func (c *heapCursor) read() (record, error) {
	e, w := c.heap.extents[c.place], &c.window
	skipped, ahead := c.offset, firstScanRead
	if e == w.extent {
		skipped -= w.end
	}
	if skipped < firstScanRead {
		ahead = max(ahead, 2*(w.end-w.start))
	}
	return w.open(c.heap.device, e, c.table, c.slot, ahead)
}

// A recordCursor goes through the caller's records in order of ID, whichever heap has each.
type recordCursor [heapCount - recordHeap]heapCursor

// open starts at an ID. It must be followed by close, even if it fails.
func (r *recordCursor) open(c *contents, from ID) error {
	for i := range r {
		room := smallBuffers.get()
		r[i] = heapCursor{heap: &c.heaps[recordHeap+i], window: Window{buffer: *room}, room: room}
	}
	for i := range r {
		if err := r[i].seek(from); err != nil {
			return err
		}
	}
	return nil
}

func (r *recordCursor) close() {
	for i := range r {
		*r[i].room = r[i].window.buffer
		smallBuffers.put(r[i].room)
	}
}

// first returns the heap's cursor that is on the lowest ID, or nil if all have ended.
func (r *recordCursor) first() (first *heapCursor) {
	for i := range r {
		if !r[i].ended() && (first == nil || r[i].id.Compare(first.id) < 0) {
			first = &r[i]
		}
	}
	return first
}

// pick passes over the records before an ID, and returns the one that has it. Its data is nil if none has.
func (r *recordCursor) pick(id ID) (record, error) {
	for i := range r {
		if err := r[i].skipTo(id); err != nil {
			return record{}, err
		}
		if !r[i].ended() && r[i].id == id {
			return r[i].read()
		}
	}
	return record{}, nil
}

// ScanRecords visits the records from an ID on, in order, until visit returns
// false. A record's bytes are valid only during its visit.
func (s *Snapshot) ScanRecords(from ID, visit func(ID, []byte) bool) error {
	var records recordCursor
	defer records.close()
	if err := records.open(&s.contents, from); err != nil {
		return err
	}
	for c := records.first(); c != nil; c = records.first() {
		r, err := c.read()
		if err != nil || !visit(r.id, r.data) {
			return err
		}
		if err := c.advance(); err != nil {
			return err
		}
	}
	return nil
}
