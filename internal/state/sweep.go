package state

import (
	"bytes"

	"github.com/swapline/swapline/internal/storage/backend"
)

// One step of the sweep shares the flusher with new writes. These bounds keep
// it to some tens of milliseconds.
const (
	sweepStepRecords = 4096
	sweepRecordBytes = 4 << 10 // a step ends early if its records average more
)

// A sweepCursor is how far one file has been swept towards one floor.
type sweepCursor struct {
	floor int64
	next  locator
	lap   lap
}

// A lap is a second pass, over all records below a revision, which removes what
// the first one spared. The zero lap says that nothing was spared.
type lap struct {
	next  locator
	end   int64
	again bool // records may have been spared since it began
}

func (c sweepCursor) done() bool { return c.next.revision > c.floor }
func (l lap) owed() bool         { return l != lap{} }

// loadSweepCursor returns where the sweep towards k's floor goes on.
func loadSweepCursor(k keyspace) (sweepCursor, error) {
	c := sweepCursor{next: locator{revision: 1}}
	stored, err := k.r.Get(metaBucket, sweepKey)
	if err != nil {
		return c, err
	}
	if stored != nil {
		d := decoder{rest: stored}
		c.floor, c.next = d.int(), locator{d.int(), uint32(d.uint())}
		if len(d.rest) > 0 {
			c.lap = lap{locator{d.int(), uint32(d.uint())}, d.int(), d.uint() != 0}
		}
		if d.bad {
			return c, damaged("malformed sweep cursor")
		}
	}
	if c.floor != k.floor && c.next.revision >= c.floor {
		c.next = locator{revision: c.floor} // what was kept at the old floor can go now
	}
	c.floor = k.floor
	return c, nil
}

func (c sweepCursor) encode() (b []byte) {
	fields := []int64{c.floor, c.next.revision, int64(c.next.sub)}
	if c.lap.owed() {
		var again int64
		if c.lap.again {
			again = 1
		}
		fields = append(fields, c.lap.next.revision, int64(c.lap.next.sub), c.lap.end, again)
	}
	for _, field := range fields {
		b = appendInt(b, field)
	}
	return b
}

// Sweep removes a bounded amount of compacted history from one file, and
// reports whether more is left. Its cursor is stored with the removals.
//
// Each change at or below the floor makes the version before it unreachable,
// and a deletion below the floor is itself unreachable. Changes at the floor
// all stay, because a watch may start there.
//
// While the store is busy, a record is spared unless removing it frees room. A
// lap finds such records again, slowly, and faster once the store is quiet.
func Sweep(s *backend.Sweep) (more bool, err error) { return sweep(s, sweepStepRecords) }

func sweep(s *backend.Sweep, maxRecords int) (more bool, err error) {
	return (&sweeper{keyspace: keyspaceOf(s), file: s, maxRecords: maxRecords, busy: s.Busy()}).step()
}

// A sweeper takes one step.
type sweeper struct {
	keyspace
	file       *backend.Sweep
	maxRecords int
	busy       bool
	cursor     sweepCursor
}

func (s *sweeper) step() (more bool, err error) {
	if s.cursor, err = loadSweepCursor(s.keyspace); err != nil || (s.cursor.done() && !s.cursor.lap.owed()) {
		return false, err
	}
	if s.cursor.lap.owed() {
		err = s.advanceLap()
	}
	if err == nil && !s.cursor.done() {
		err = s.advance()
	}
	if err != nil {
		return false, err
	}
	s.file.Put(metaBucket, sweepKey, s.cursor.encode())
	if s.cursor.lap.owed() {
		s.file.Unfinished()
	}
	return !s.cursor.done(), nil
}

// advance moves the cursor over some records, and removes or spares what they
// made unreachable.
func (s *sweeper) advance() (err error) {
	var g garbage
	from := s.cursor.next
	s.cursor.next, err = s.visit(from, s.floor+1, s.maxRecords, func(v *version) error { return g.add(s.keyspace, v) })
	if err != nil {
		return err
	}
	if len(g.records) > 0 {
		s.file.Passed(s.cursor.next.revision - from.revision)
	}
	for _, key := range g.keys {
		s.file.Delete(indexBucket, key)
	}
	if s.busy && len(g.records) > 0 {
		// Removals may be committed before the cursor. If a crash came between, a
		// spared record could have lost the successor that leads to it, and only a
		// lap would find it. So the file must owe one before anything is spared.
		s.cursor.lap.again = true
		committed, err := loadSweepCursor(keyspaceOf(s.file.Committed()))
		if err != nil {
			return err
		}
		if committed.lap.again {
			return s.thin(g.records)
		}
	}
	for _, key := range g.records {
		s.file.Delete(recordBucket, key)
	}
	return nil
}

// thin leaves alone the records that the cursor has yet to pass: each leads to
// its predecessor, and a deletion to its key's index entry.
func (s *sweeper) thin(known [][]byte) error {
	var v version
	next := s.cursor.next.key()
	return s.file.Thin(recordBucket, known, func(key, record []byte) (bool, error) {
		if err := v.decodeRecord(key, record); err != nil || bytes.Compare(key, next) >= 0 {
			return false, err
		}
		return s.compacted(&v)
	})
}

// advanceLap removes the spared records among the next few.
func (s *sweeper) advanceLap() (err error) {
	l := &s.cursor.lap
	if l.end == 0 {
		*l = lap{end: s.floor}
	}
	// Like thin, it stays behind the cursor.
	l.next, err = s.visit(l.next, min(l.end, s.cursor.next.revision), s.lapRecords(), func(v *version) error {
		compacted, err := s.compacted(v)
		if compacted {
			s.file.Delete(recordBucket, v.at.key())
		}
		return err
	})
	if l.next.revision == l.end {
		*l = lap{again: l.again}
	}
	return err
}

// lapRecords is the length of the lap's step. It goes round five million records
// in about two hours at 6,000 writes a second, and in five minutes when quiet.
func (s *sweeper) lapRecords() int {
	switch {
	case s.busy:
		return max(s.maxRecords/16, 1)
	case s.cursor.done():
		return 4 * s.maxRecords
	}
	return s.maxRecords
}

// visit passes up to limit records before the revision end to f, and returns
// where to go on.
func (s *sweeper) visit(from locator, end int64, limit int, f func(*version) error) (next locator, err error) {
	next, records, size := locator{revision: end}, 0, 0
	err = s.records(from, func(v *version) (bool, error) {
		if v.at.revision >= end {
			return false, nil
		}
		if records == limit || size >= limit*sweepRecordBytes {
			next = v.at
			return false, nil
		}
		records, size = records+1, size+v.size()
		return true, f(v)
	})
	return next, err
}

// compacted reports whether no read can reach a record: it is below the floor,
// and not the live version of its key there.
func (k keyspace) compacted(v *version) (bool, error) {
	if v.at.revision >= k.floor || !v.live() {
		return v.at.revision < k.floor, nil
	}
	atFloor, err := k.get(v.key, k.floor)
	return err == nil && atFloor.at != v.at, err
}

type garbage struct{ records, keys [][]byte }

func (g *garbage) add(k keyspace, v *version) error {
	if previous := v.previous(); previous.revision != 0 && previous.revision < k.floor {
		g.records = append(g.records, previous.key())
	}
	if v.live() || v.at.revision == k.floor {
		return nil
	}
	g.records = append(g.records, v.at.key())
	newest, err := k.newest(v.key)
	if newest.at == v.at {
		g.keys = append(g.keys, bytes.Clone(v.key))
	}
	return err
}
