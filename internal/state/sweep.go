package state

import (
	"bytes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// One step of the sweep shares the flusher with new writes. These bounds keep
// it to some milliseconds.
const (
	sweepStepRecords = 4096
	sweepRecordBytes = 4 << 10 // a step ends early if its records average more
)

// A sweepCursor is how far one file has been swept towards one floor.
type sweepCursor struct {
	floor int64
	next  locator
}

func (c sweepCursor) done() bool { return c.next.revision > c.floor }

// loadSweepCursor returns where the sweep towards k's floor goes on.
func loadSweepCursor(k keyspace) (sweepCursor, error) {
	c := sweepCursor{next: locator{revision: 1}}
	stored, err := k.r.Get(schema.MetaBucket, schema.SweepKey)
	if err != nil {
		return c, err
	}
	if stored != nil {
		d := schema.Decoder{Rest: stored}
		if c.floor, c.next = d.Int(), (locator{d.Int(), uint32(d.Uint())}); d.Bad {
			return c, schema.Damaged("malformed sweep cursor")
		}
		if len(d.Rest) > 0 { // a file of format 2 that has put off removing some garbage
			c.next = locator{}
		}
	}
	if c.floor != k.floor && c.next.revision >= c.floor {
		c.next = locator{revision: c.floor} // what was kept at the old floor can go now
	}
	c.floor = k.floor
	return c, nil
}

func (c sweepCursor) encode() []byte {
	return schema.AppendInt(schema.AppendInt(schema.AppendInt(nil, c.floor), c.next.revision), int64(c.next.sub))
}

// Sweep removes a bounded amount of compacted history from one file, and
// reports whether more is left. Its cursor is stored with the removals.
//
// Each change at or below the floor makes the version before it unreachable,
// and a deletion below the floor is itself unreachable. Changes at the floor
// all stay, because a watch may start there. The digests of what is compacted go last.
func Sweep(s *backend.Sweep) (more bool, err error) { return sweep(s, sweepStepRecords) }

func sweep(s *backend.Sweep, maxRecords int) (more bool, err error) {
	k := keyspaceOf(s)
	cursor, err := loadSweepCursor(k)
	if err != nil {
		return false, err
	}
	if cursor.done() {
		return sweepPages(s, maxRecords)
	}
	var g garbage
	from, records, size := cursor.next, 0, 0
	cursor.next = locator{revision: k.floor + 1}
	err = k.skim(from, func(v *version) (bool, error) {
		if v.at.revision > k.floor {
			return false, nil
		}
		if records == maxRecords || size >= maxRecords*sweepRecordBytes {
			cursor.next = v.at
			return false, nil
		}
		records, size = records+1, size+len(v.key)+len(v.value)+len(v.difference)
		return true, g.add(k, v)
	})
	if err != nil {
		return false, err
	}
	for _, key := range g.keys {
		s.Delete(schema.IndexBucket, key)
	}
	var key [locatorBytes]byte
	for _, record := range g.records {
		s.Delete(schema.RecordBucket, record.append(key[:0]))
	}
	s.Put(schema.MetaBucket, schema.SweepKey, cursor.encode())
	if cursor.done() {
		return sweepPages(s, maxRecords)
	}
	return true, nil
}

// Unswept gives visit the revision of each change that the sweep has yet to pass, and about the
// bytes of the file that passing it would free. It goes from the oldest on, until visit returns false.
func Unswept(view *backend.View, visit func(revision, frees int64) bool) error {
	k := keyspaceOf(view)
	cursor, err := loadSweepCursor(k)
	if err != nil {
		return err
	}
	return k.skim(cursor.next, func(v *version) (bool, error) {
		frees, err := k.freedBy(view, v)
		return err == nil && visit(v.at.revision, int64(frees)), err
	})
}

func (k keyspace) freedBy(view *backend.View, v *version) (int, error) {
	frees, err := view.StoredBytes(v.previous().key())
	if !v.live() {
		frees += v.size() + len(v.links)
	}
	if err != nil || !v.endsBase {
		return frees, err
	}
	base, err := k.endedBase(v)
	if err != nil {
		return 0, err
	}
	baseBytes, err := view.StoredBytes(base.key())
	return frees + baseBytes, err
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

type garbage struct {
	records []locator
	keys    [][]byte
}

func (g *garbage) add(k keyspace, v *version) error {
	if previous := v.previous(); previous.revision != 0 && previous.revision < k.floor {
		g.records = append(g.records, previous)
		base, err := k.endedBase(v)
		if err != nil {
			return err
		}
		if base != (locator{}) {
			g.records = append(g.records, base)
		}
	}
	if v.live() || v.at.revision == k.floor {
		return nil
	}
	g.records = append(g.records, v.at)
	newest, err := k.newest(v.key)
	if newest.at == v.at {
		g.keys = append(g.keys, bytes.Clone(v.key))
	}
	return err
}
