package backend

import (
	"bytes"
	"errors"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/btree"
)

// A Reader reads one state. The bytes that it returns must not be changed. They
// outlive the reader, except where a method says otherwise.
type Reader interface {
	Mark() Mark
	// Get returns a key's value, or nil if it is absent. An empty value is not nil.
	Get(b Bucket, key []byte) ([]byte, error)
	// Record is Get for the bucket Records. With a window it saves allocations and reads, and
	// the record is valid only until the window's next use.
	Record(key []byte, w *Window) ([]byte, error)
	// Scan visits the keys in [from, to) in ascending order, until visit returns
	// false. A nil to means no end. If visit writes to the reader, the scan may
	// or may not see what it writes ahead of itself. The keys and values of
	// Records are valid only during their visit.
	Scan(b Bucket, from, to []byte, visit func(key, value []byte) bool) error
}

// A Window is memory for one record at a time.
type Window = btree.Window

// NewWindow returns a Window that uses room's memory.
func NewWindow(room []byte) Window { return btree.NewWindow(room) }

// A Counter is a Reader that can count without reading what it counts.
type Counter interface {
	Reader
	// Count returns how many entries in [from, to) have a weight; see Batch.PutWeighted.
	Count(b Bucket, from, to []byte) (int64, error)
	// Totals is Count with the sum of the weights. It visits the changes in the range that are not yet in the file,
	// and gives [ErrManyChanges] if there are over mostChanges.
	Totals(b Bucket, from, to []byte, mostChanges int) (Totals, error)
	// Weight returns one entry's, or zero.
	Weight(b Bucket, key []byte) (uint32, error)
	// ScanWeights is Scan with each entry's weight.
	ScanWeights(b Bucket, from, to []byte, visit func(key, value []byte, weight uint32) bool) error
	// ScanWeighted is ScanWeights, except that it may pass over entries with no weight. Long runs of them cost little.
	ScanWeighted(b Bucket, from, to []byte, visit func(key, value []byte, weight uint32) bool) error
	// HasRecordFrom reports whether Records has ever had this key or a later one.
	HasRecordFrom(key []byte) bool
}

// layers is the Counter behind views, batches and sweeps: two overlays on one
// commit of a file.
type layers struct {
	upper, lower *overlay
	base         *base
	mark         Mark
	// mortal readers stop working when their base has been pinned too long.
	mortal bool
}

// Mark implements Reader.
func (l *layers) Mark() Mark { return l.mark }

// Get implements Reader.
func (l *layers) Get(b Bucket, key []byte) ([]byte, error) { return l.get(b, key, nil) }

// Record implements Reader.
func (l *layers) Record(key []byte, w *Window) ([]byte, error) { return l.get(Records, key, w) }

// recordOverhead is about what a record takes for its checksum and its entry in a table.
const recordOverhead = 7

// StoredBytes returns about what a record takes in the file, without reading it. That is zero if it is not there yet, or any more.
func (v *View) StoredBytes(key []byte) (int, error) {
	if v.expired() {
		return 0, ErrPinExpired
	}
	size, err := v.base.snapshot.RecordSize(recordID(key))
	if err != nil {
		return 0, v.base.file.report(err)
	} else if size < 0 {
		return 0, nil
	}
	return size + recordOverhead, nil
}

func (l *layers) get(b Bucket, key []byte, w *Window) ([]byte, error) {
	value, err := l.find(l.base.snapshot, b, key, w)
	if err != nil && !errors.Is(err, ErrPinExpired) {
		err = l.base.file.report(err)
	}
	return value, err
}

// find looks in the overlays, and then in stored, which is a way to read the base.
func (l *layers) find(stored *btree.Snapshot, b Bucket, key []byte, w *Window) (value []byte, err error) {
	if l.expired() {
		return nil, ErrPinExpired
	}
	if b == Records {
		id := recordID(key)
		for _, o := range [...]*overlay{l.upper, l.lower} {
			if value = o.records.get(id); value != nil {
				return value, nil
			}
		}
		return stored.Record(id, w)
	}
	if c, ok := l.changed(b, key, hashKey(key)); ok {
		return c.value, nil
	}
	if b == Settings {
		return l.base.settings.get(stored, key)
	}
	value, _, err = stored.Get(int(b), key)
	return value, err
}

// changed returns what the overlays have for a key.
func (l *layers) changed(b Bucket, key []byte, hash uint64) (change, bool) {
	if c, ok := l.upper.get(b, key, hash); ok {
		return c, true
	}
	return l.lower.get(b, key, hash)
}

// Count implements Counter.
func (l *layers) Count(b Bucket, from, to []byte) (int64, error) {
	if l.expired() {
		return 0, ErrPinExpired
	}
	stored, err := l.base.snapshot.Totals(int(b), from, to)
	return stored.Count + l.lower.gained(b, from, to) + l.upper.gained(b, from, to), l.base.file.report(err)
}

// Scan implements Reader.
func (l *layers) Scan(b Bucket, from, to []byte, visit func(key, value []byte) bool) error {
	return l.ScanWeights(b, from, to, func(key, value []byte, _ uint32) bool { return visit(key, value) })
}

// ScanWeights implements Counter.
func (l *layers) ScanWeights(b Bucket, from, to []byte, visit func(key, value []byte, weight uint32) bool) error {
	return l.scan(b, from, to, false, visit)
}

// ScanWeighted implements Counter.
func (l *layers) ScanWeighted(b Bucket, from, to []byte, visit func(key, value []byte, weight uint32) bool) error {
	return l.scan(b, from, to, true, visit)
}

// HasRecordFrom implements Counter.
func (l *layers) HasRecordFrom(key []byte) bool {
	if l.expired() { // it may have no file, and every read fails
		return true
	}
	id := recordID(key)
	return l.upper.records.reaches(id) || l.lower.records.reaches(id) || l.base.snapshot.LastRecord().Compare(id) >= 0
}

func (l *layers) scan(b Bucket, from, to []byte, onlyWeighted bool, visit btree.Visitor) (err error) {
	if l.expired() {
		return ErrPinExpired
	}
	m := merger{
		layers: l, to: to, visit: visit, turn: cores.Turn{Rank: cores.Deferrable},
		nextUpper: l.upper.seek(b, from), nextLower: l.lower.seek(b, from),
	}
	if !l.mortal { // the applier's
		m.turn.Rank = cores.Upkeep
	}
	switch {
	case b == Records:
		err = m.scanRecords(recordID(from))
	case onlyWeighted:
		err = l.base.snapshot.ScanWeighted(int(b), from, to, m.reach)
	default:
		err = l.base.snapshot.ScanWeights(int(b), from, to, m.reach)
	}
	if err != nil {
		return l.base.file.report(err)
	}
	if !m.done {
		m.reach(nil, nil, 0)
	}
	return m.err
}

func (l *layers) expired() bool { return l.mortal && l.base.expired.Load() }

// A merger puts the overlays' changes between the stored entries of a scan.
type merger struct {
	*layers
	to                   []byte
	visit                func(key, value []byte, weight uint32) bool
	nextUpper, nextLower cursor
	turn                 cores.Turn
	done                 bool
	err                  error
}

// scanRecords visits the file's records and then the overlays', which all come after them.
func (m *merger) scanRecords(from btree.ID) error {
	key := make([]byte, 0, RecordKeySize)
	reach := func(id btree.ID, value []byte) bool { return m.reach(appendRecordKey(key, id), value, 0) }
	if err := m.base.snapshot.ScanRecords(from, reach); err != nil {
		return err
	}
	for _, o := range [...]*overlay{m.lower, m.upper} {
		for _, r := range o.records.from(from) {
			if m.done || !reach(r.ID, r.Data) {
				return nil
			}
		}
	}
	return nil
}

// reach visits the changes up to a stored entry, and then that unless it is hidden.
// A nil key is after all changes. It reports whether the scan goes on.
func (m *merger) reach(key, value []byte, weight uint32) bool {
	for {
		if m.turn.Step(); m.expired() {
			m.err = ErrPinExpired
		}
		c := earlier(earlier(m.nextUpper.change, m.nextLower.change), change{key: key, value: value, weighing: weighing{weight: weight}})
		m.done = m.err != nil || c.key == nil || m.to != nil && bytes.Compare(c.key, m.to) >= 0 || c.value != nil && !m.visit(c.key, c.value, c.weight)
		if m.done {
			return false
		}
		if bytes.Equal(m.nextUpper.key, c.key) {
			m.nextUpper.advance()
		}
		if bytes.Equal(m.nextLower.key, c.key) {
			m.nextLower.advance()
		}
		if bytes.Equal(key, c.key) {
			return true
		}
	}
}

// earlier returns the change with the lower key, and on a tie the newer one.
// A nil key comes last.
func earlier(newer, older change) change {
	if newer.key == nil || (older.key != nil && bytes.Compare(older.key, newer.key) < 0) {
		return older
	}
	return newer
}
