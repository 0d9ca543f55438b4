package state

import (
	"bytes"

	"github.com/swapline/swapline/internal/backend"
)

// One step of the sweep shares the flusher with new writes. These bounds keep
// it to some tens of milliseconds.
const (
	sweepStepRecords = 4096
	sweepStepBytes   = 16 << 20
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
	stored, err := k.r.Get(metaBucket, sweepKey)
	if err != nil {
		return c, err
	}
	if stored != nil {
		d := decoder{rest: stored}
		if c = (sweepCursor{d.int(), locator{d.int(), uint32(d.uint())}}); d.bad {
			return c, damaged("malformed sweep cursor")
		}
	}
	if c.floor != k.floor && c.next.revision >= c.floor {
		c.next = locator{revision: c.floor} // what was spared at the old floor can go now
	}
	c.floor = k.floor
	return c, nil
}

func (c sweepCursor) encode() []byte {
	return appendInt(appendInt(appendInt(nil, c.floor), c.next.revision), int64(c.next.sub))
}

// Sweep removes a bounded amount of compacted history from one file, and
// reports whether more is left. Its cursor is stored with the removals.
//
// Each change at or below the floor makes the version before it unreachable,
// and a deletion below the floor is itself unreachable. Changes at the floor
// all stay, because a watch may start there.
func Sweep(s *backend.Sweep) (more bool, err error) { return sweep(s, sweepStepRecords) }

func sweep(s *backend.Sweep, maxRecords int) (more bool, err error) {
	k := keyspaceOf(s)
	cursor, err := loadSweepCursor(k)
	if err != nil || cursor.done() {
		return false, err
	}
	garbage, err := findGarbage(k, &cursor, maxRecords)
	if err != nil {
		return false, err
	}
	for _, key := range garbage.keys {
		s.Delete(indexBucket, key)
	}
	for _, key := range garbage.records {
		s.Delete(recordBucket, key)
	}
	s.Put(metaBucket, sweepKey, cursor.encode())
	return !cursor.done(), nil
}

type garbage struct{ records, keys [][]byte }

// findGarbage examines one step's records and moves the cursor past them.
func findGarbage(k keyspace, cursor *sweepCursor, maxRecords int) (g garbage, err error) {
	from, records, size := cursor.next, 0, 0
	cursor.next = locator{revision: k.floor + 1}
	err = k.records(from, func(v *version) (bool, error) {
		if v.at.revision > k.floor {
			return false, nil
		}
		if records == maxRecords || size >= sweepStepBytes {
			cursor.next = v.at
			return false, nil
		}
		records, size = records+1, size+v.size()
		return true, g.add(k, v)
	})
	return g, err
}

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
