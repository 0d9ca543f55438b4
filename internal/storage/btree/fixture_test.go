package btree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A model is what a commit should hold.
type model struct {
	label   Label
	records map[ID][]byte
	trees   [Trees]map[string]cell
}

func (m model) clone() model {
	m.records = maps.Clone(m.records)
	for i := range m.trees {
		m.trees[i] = maps.Clone(m.trees[i])
	}
	return m
}

func (m model) ids() []ID { return slices.SortedFunc(maps.Keys(m.records), ID.Compare) }

// A fixture is a file beside its model.
type fixture struct {
	t      testing.TB
	random *rand.Rand
	device *memoryDevice
	cache  *Cache
	file   *File
	last   *Snapshot
	model  model
	lastID ID
	// The file keeps the oldest format for so many commits. If sorts is set, it is written as under a heavy load.
	oldCommits uint64
	sorts      bool

	// The next commit.
	records map[ID][]byte
	trees   [Trees]map[string]cell
}

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), device: new(memoryDevice), records: map[ID][]byte{}}
	f.cache, f.model.records = NewCache(16<<10<<f.random.IntN(8)), map[ID][]byte{}
	for i := range Trees {
		f.model.trees[i], f.trees[i] = map[string]cell{}, map[string]cell{}
	}
	var err error
	f.file, f.last, err = Create(f.device, f.cache)
	f.must(err)
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) add(data []byte) ID {
	if f.random.IntN(4) == 0 && f.lastID.Major > 0 {
		f.lastID.Minor += 1 + uint32(f.random.IntN(200))
	} else {
		f.lastID = ID{Major: f.lastID.Major + 1 + f.random.Uint64N(2)<<f.random.IntN(36)}
	}
	f.records[f.lastID] = data
	return f.lastID
}

// key returns one of so many keys. Each tree has its own kind, and those of tree 1 make it tall.
func key(tree, n int) string {
	switch tree {
	case 1:
		return fmt.Sprintf("%04d%s", n, strings.Repeat("x", 100+n%7*150))
	case 2:
		return strings.Repeat("/", n%5) + fmt.Sprint(n/5)
	}
	return fmt.Sprintf("/fleet/machine/%07d", n)
}

// churn prepares about so many random changes of each kind.
func (f *fixture) churn(changes, keys int) {
	r := f.random
	for range r.IntN(changes + 1) {
		f.add(randomBytes(r, r.IntN(1<<r.IntN(12))))
	}
	ids := f.model.ids()
	for i := r.IntN(changes + 1); i > 0 && len(ids) > 0; i-- {
		f.records[ids[r.IntN(len(ids))]] = nil
	}
	for tree := range 3 {
		deleting, next := r.Float64()*r.Float64(), r.IntN(keys)
		count, dense := r.IntN(changes+1), r.IntN(4) == 0
		if r.IntN(30) == 0 {
			deleting, count, dense = 1, keys-r.IntN(2)*r.IntN(keys), true
		}
		for range count {
			if next++; !dense {
				next = r.IntN(keys)
			}
			var c cell
			if r.Float64() >= deleting {
				c = cell{randomBytes(r, r.IntN(40)), uint32(r.IntN(3) * r.IntN(1000))}
			}
			f.trees[tree][key(tree, next%keys)] = c
		}
	}
}

// batch returns the prepared changes, and applies them to the model.
func (f *fixture) batch() *Batch {
	f.model.label[0]++
	if f.model.label[0] > f.oldCommits {
		f.file.Upgrade()
	}
	if f.sorts {
		f.file.PretendHeavy()
	}
	b := &Batch{Label: f.model.label}
	for _, id := range slices.SortedFunc(maps.Keys(f.records), ID.Compare) {
		r := Record{ID: id, Data: f.records[id]}
		if f.sorts && len(r.Data)%2 == 0 { // with no draw, so that a seed writes the same in each format
			r.Life = 1
		}
		b.Records = append(b.Records, r)
		if f.model.records[id] = f.records[id]; f.records[id] == nil {
			delete(f.model.records, id)
		}
	}
	clear(f.records)
	for i, changes := range f.trees {
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			c := changes[key]
			change := Change{Key: []byte(key), Value: c.value, Weight: c.weight}
			if len(c.value)%2 == 0 {
				change.Replaced, change.Known = f.model.trees[i][key].weight, true
			}
			b.Trees[i] = append(b.Trees[i], change)
			if f.model.trees[i][key] = c; c.value == nil {
				delete(f.model.trees[i], key)
			}
		}
		clear(changes)
	}
	return b
}

func (f *fixture) tryCommit() error {
	next, err := f.file.Commit(f.batch())
	if err == nil {
		f.last.Release()
		f.last = next
	}
	return err
}

func (f *fixture) commit() { f.t.Helper(); f.must(f.tryCommit()) }

// draft writes the waiting changes without a root. Only a commit may follow, or another draft.
func (f *fixture) draft() {
	f.t.Helper()
	s, err := f.file.Draft(f.batch())
	f.must(err)
	defer s.Release()
	f.must(f.model.compare(s, f.random))
}

// pin returns a snapshot of the present state, for the caller to release.
func (f *fixture) pin() *Snapshot {
	f.commit()
	pinned := f.last
	var err error
	f.last, err = f.file.Commit(&Batch{Label: f.model.label})
	f.must(err)
	return pinned
}

// clean runs the cleaner for so many steps, or until it has no more to do.
func (f *fixture) clean(steps int) (more bool) {
	f.t.Helper()
	for more = true; more && steps > 0; steps-- {
		step, err := f.file.Clean()
		f.must(err)
		if more = step.More; step.Commit {
			f.commit()
		}
	}
	return more
}

func (f *fixture) cleanFully() {
	f.t.Helper()
	if f.clean(10_000) {
		f.t.Fatal("the cleaner never ends")
	}
}

func (f *fixture) reopen(device *memoryDevice) {
	f.t.Helper()
	var err error
	f.device = device
	f.file, f.last, err = Open(device, f.cache)
	f.must(err)
	f.must(f.file.Settle())
}

func imageOf(s *Snapshot, from int64) (image []byte, err error) {
	for im := s.Image(from); ; {
		piece, err := im.Next()
		if errors.Is(err, io.EOF) {
			return image, nil
		} else if err != nil {
			return nil, err
		}
		image = append(image, piece...)
	}
}

var errWrong = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...))
}

// compare reads all of a snapshot in every way. It returns the first error, which is errWrong if the model differs.
func (m model) compare(s *Snapshot, random *rand.Rand) error {
	if s.Label() != m.label {
		return wrong("label %v, not %v", s.Label(), m.label)
	}
	for tree := range Trees {
		if err := m.compareTree(s, tree, random); err != nil {
			return fmt.Errorf("tree %d: %w", tree, err)
		}
	}
	return m.compareRecords(s, random)
}

func (m model) compareRecords(s *Snapshot, random *rand.Rand) error {
	ids := m.ids()
	for some := range slices.Chunk(append([]ID{{}, {Major: math.MaxInt64}}, ids...), MostExpected) {
		s.Expect(some)
	}
	for _, id := range ids {
		for _, id := range []ID{id, {id.Major, id.Minor + 1}, {Major: id.Major - 1}} {
			if got, err := s.Record(id, nil); err != nil {
				return err
			} else if want, ok := m.records[id]; !bytes.Equal(got, want) || (got != nil) != ok {
				return wrong("record %v has %d bytes, not %d", id, len(got), len(want))
			}
		}
	}
	// Through a window, in runs of neighbours with a jump or a miss now and then.
	// These draws have their own source, so that they do not change what a seed writes and harms.
	steps := rand.New(rand.NewPCG(uint64(len(ids)), 0))
	w := NewWindow(make([]byte, 64<<steps.IntN(12)))
	for _, id := range ids {
		switch steps.IntN(16) {
		case 0:
			id = ids[steps.IntN(len(ids))]
		case 1:
			id.Minor++
		}
		if got, err := s.Record(id, &w); err != nil {
			return err
		} else if want, ok := m.records[id]; !bytes.Equal(got, want) || (got != nil) != ok {
			return wrong("through a window, record %v has %d bytes, not %d", id, len(got), len(want))
		}
	}
	starts := []ID{{}}
	if len(ids) > 0 {
		starts = append(starts, ids[random.IntN(len(ids))], ID{Major: ids[random.IntN(len(ids))].Major + 1})
	}
	for _, from := range starts {
		i, _ := slices.BinarySearchFunc(ids, from, ID.Compare)
		right := true
		err := s.ScanRecords(from, func(id ID, data []byte) bool {
			right = i < len(ids) && id == ids[i] && bytes.Equal(data, m.records[id])
			i++
			return right
		})
		if !right || err == nil && i != len(ids) {
			return wrong("the records from %v differ at number %d", from, i)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (m model) compareTree(s *Snapshot, tree int, random *rand.Rand) error {
	cells, keys := m.trees[tree], slices.Sorted(maps.Keys(m.trees[tree]))
	probes := []string{"\x00", "\xff", key(tree, random.IntN(1000))}
	for _, key := range keys {
		probes = append(probes, key, []string{key + "\x00", key[:len(key)-1]}[random.IntN(2)])
	}
	for _, key := range probes {
		want := cells[key]
		if value, weight, err := s.Get(tree, []byte(key)); err != nil {
			return err
		} else if !bytes.Equal(value, want.value) || (value == nil) != (want.value == nil) || weight != want.weight {
			return wrong("%.20q is %x of weight %d, not %v", key, value, weight, want)
		}
	}
	lookups := make([]Lookup, len(probes))
	for i, probe := range random.Perm(len(probes)) {
		lookups[i].Key = []byte(probes[probe])
	}
	s.GetAll(tree, lookups)
	for _, l := range lookups {
		if want := cells[string(l.Key)].value; l.Err != nil {
			return l.Err
		} else if !bytes.Equal(l.Value, want) || (l.Value == nil) != (want == nil) || l.Weight != cells[string(l.Key)].weight {
			return wrong("among others, %.20q is %x, not %x", l.Key, l.Value, want)
		}
	}
	err := m.compareRange(s, tree, keys, nil, nil)
	for i := 0; i < 4 && err == nil; i++ {
		err = m.compareRange(s, tree, keys, []byte(probes[random.IntN(len(probes))]), []byte(probes[random.IntN(len(probes))]))
	}
	return err
}

func (m model) compareRange(s *Snapshot, tree int, keys []string, from, to []byte) error {
	var want, got [][]byte
	var wantTotals Totals
	for _, key := range keys {
		if key >= string(from) && (to == nil || key < string(to)) {
			want = append(want, []byte(key), m.trees[tree][key].value)
			wantTotals.Add(m.trees[tree][key].weight, 1)
		}
	}
	// What a scan lends is compared after it has ended, since it must stay valid.
	err := s.Scan(tree, from, to, func(key, value []byte) bool {
		got = append(got, key, value)
		return true
	})
	if err != nil {
		want = want[:min(len(got), len(want))]
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		return wrong("the scan of [%.20q, %.20q) has %d entries, and should have %d", from, to, len(got)/2, len(want)/2)
	}
	var weighted Totals
	err = errors.Join(err, s.ScanWeighted(tree, from, to, func(_, _ []byte, weight uint32) bool {
		weighted.Add(weight, 1)
		return true
	}))
	if err == nil && weighted != wantTotals {
		return wrong("the weighted entries of [%.20q, %.20q) come to %v, not %v", from, to, weighted, wantTotals)
	}
	totals, totalsErr := s.Totals(tree, from, to)
	if totalsErr == nil && totals != wantTotals {
		return wrong("the totals of [%.20q, %.20q) are %v, not %v", from, to, totals, wantTotals)
	}
	return errors.Join(err, totalsErr)
}

func (f *fixture) check() {
	f.t.Helper()
	f.must(f.model.compare(f.last, f.random))
	f.must(f.last.Verify(f.t.Context()))
}
