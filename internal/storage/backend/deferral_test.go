package backend

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// A scattered is a replica with a large bucket of small entries, and what they should hold.
type scattered struct {
	*replica
	rng  *rand.Rand
	pick func() int // the next key to change
	want [][]byte
}

const scatteredKeys = 200_000

func scatteredKey(i int) []byte { return fmt.Appendf(nil, "/fleet/machines/%024d", i) }

func newScattered(t testing.TB, keys int, tune ...func(*limits)) *scattered {
	s := &scattered{replica: newReplica(t, tune...), rng: rand.New(rand.NewPCG(1, 2)), want: make([][]byte, keys)}
	s.pick = func() int { return s.rng.IntN(keys) }
	b := s.Begin()
	for i := range s.want {
		s.want[i] = make([]byte, 20)
		b.Put(keysBucket, scatteredKey(i), s.want[i])
	}
	b.Publish()
	s.flush()
	return s
}

// update flushes changes to random keys, of which one in deleteOneIn is deleted.
func (s *scattered) update(count, deleteOneIn int) {
	b := s.Begin()
	for range count {
		i := s.pick()
		if s.want[i] = fmt.Appendf(nil, "%020d", s.rng.Uint64()); s.rng.IntN(deleteOneIn) == 0 {
			s.want[i] = nil
			b.Delete(keysBucket, scatteredKey(i))
		} else {
			b.Put(keysBucket, scatteredKey(i), s.want[i])
		}
	}
	b.SetMark(Mark{Index: b.Mark().Index + 1})
	b.Publish()
	s.flush()
}

func (s *scattered) compare() {
	s.t.Helper()
	v := s.Pin()
	defer v.Release()
	scanned := map[string][]byte{}
	check(s.t, v.Scan(keysBucket, nil, nil, func(key, value []byte) bool {
		if scanned[string(key)] != nil {
			s.t.Fatalf("the scan gave %s twice", key)
		}
		scanned[string(key)] = value
		return true
	}))
	for i, want := range s.want {
		key := scatteredKey(i)
		got, err := v.Get(keysBucket, key)
		check(s.t, err)
		if !bytes.Equal(got, want) || !bytes.Equal(scanned[string(key)], want) {
			s.t.Fatalf("%s is %q, and %q in a scan; want %q", key, got, scanned[string(key)], want)
		}
	}
}

func (s *scattered) deferredEntries() (n int) {
	v := s.Pin()
	defer v.Release()
	c := cursor{tree: &v.base.tree, bucket: keysBucket.deferred()}
	for c.seek(nil); c.key != nil; c.next() {
		n++
	}
	return n
}

func (s *scattered) pagesWritten() int64 {
	stats := s.view.Load().generation.file.db.Stats()
	return stats.TxStats.GetPageCount()
}

func TestDeferredChangesSurviveRestartsSwapsAndDefragmentation(t *testing.T) {
	s := newScattered(t, scatteredKeys, func(l *limits) { l.copyBytes = 1 << 20 })
	for range 30 {
		s.update(300, 50)
	}
	if s.deferredEntries() == 0 {
		t.Fatal("nothing was deferred")
	}
	s.restart()
	s.compare()

	s.install(s.stage(s.image()))
	defragmented := inBackground(func() error { return s.Defragment(patient(t)) })
	for range 30 {
		s.update(300, 50)
	}
	check(t, receive(t, "the defragmentation", defragmented))
	s.compare()
	s.image() // verifies the file
}

func TestScatteredChangesRewriteFewPagesAndDoNotPileUp(t *testing.T) {
	const flushes, changes = 120, 200
	s := newScattered(t, scatteredKeys)
	before := s.pagesWritten()
	for range flushes {
		s.update(changes, 1<<30)
	}
	if pages := (s.pagesWritten() - before) / flushes; pages > changes/3 {
		t.Errorf("a flush of %d changes wrote %d pages", changes, pages)
	}
	if waiting := s.deferredEntries(); waiting > flushes*changes/3 {
		t.Errorf("%d of %d changes are still deferred", waiting, flushes*changes)
	}
}

func TestSweepRemovesADeferredEntryWithTheOneThatItHides(t *testing.T) {
	r := newReplica(t, func(l *limits) { l.minSaved = 1 })
	r.applyTo(1000)
	r.flush()
	b := r.Begin()
	b.Put(historyBucket, revisionKey(5), []byte("small"))
	b.Publish()
	r.flush()
	if value, _ := r.view.Load().base.get(historyBucket.deferred(), revisionKey(5)); value == nil {
		t.Fatal("the change was not deferred")
	}
	r.compact(10)
	check(t, r.AwaitSwept(patient(t), 10))
	if r.hasRevision(5) {
		t.Fatal("the entry is still there")
	}
}

// BenchmarkScatteredFlushes counts the pages that a second of the Tidewater
// writes dirties in an index, with and without deferral, by flush period.
func BenchmarkScatteredFlushes(b *testing.B) {
	const keys, perSecond, seconds = 4_000_000, 6000, 48
	for _, skewed := range []bool{true, false} {
		for _, minSaved := range []int{math.MaxInt, defaultLimits.minSaved} {
			for _, period := range []float64{0.25, 1, 4} {
				b.Run(fmt.Sprintf("skewed=%t/deferring=%t/period=%gs", skewed, minSaved != math.MaxInt, period), func(b *testing.B) {
					s := newScattered(b, keys, func(l *limits) { l.minSaved = minSaved })
					if zipf := rand.NewZipf(s.rng, 1.01, 1, keys-1); skewed {
						s.pick = func() int { return int(zipf.Uint64() * 2654435761 % keys) }
					}
					play := func() {
						for range int(seconds / period) {
							s.update(int(perSecond*period), math.MaxInt)
						}
					}
					play() // until the twin has its lasting size
					before := s.pagesWritten()
					for b.Loop() {
						play()
					}
					b.ReportMetric(float64(s.pagesWritten()-before)/float64(b.N*seconds), "pages/s")
					b.ReportMetric(float64(s.deferredEntries()), "deferred")
				})
			}
		}
	}
}
