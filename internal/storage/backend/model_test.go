package backend

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// A model is what some buckets should hold.
type model [3]map[string][]byte

func (m model) clone() (c model) {
	for b := range m {
		c[b] = map[string][]byte{}
		maps.Copy(c[b], m[b])
	}
	return c
}

// modelBucket keeps clear of the bucket that the toy compaction removes from.
func modelBucket(b int) Bucket { return Bucket(5 + b) }

// A modelRun is one seeded history of a replica, and its model.
type modelRun struct {
	*replica
	rng    *rand.Rand
	state  model
	pinned map[*View]model
	defrag <-chan error
}

func (m *modelRun) randomKey() []byte {
	key := fmt.Appendf(nil, "%04d", m.rng.IntN(1500))
	if key[3] == '7' && key[2] == '7' {
		key = append(key, make([]byte, MaxKeySize-len(key))...)
	}
	return key
}

func (m *modelRun) randomValue() []byte {
	size := []int{0, 10, 300, 300, 300, 2000}[m.rng.IntN(6)]
	if m.rng.IntN(200) == 0 {
		size = 80 << 10
	}
	return bytes.Repeat([]byte{byte(m.rng.Uint32())}, size)
}

// write publishes a random batch. A flush may come while it is open, and it may spill.
func (m *modelRun) write(r *replica) {
	batch := r.BeginLarge(patient(m.t))
	for range m.rng.IntN(200) {
		b, key := m.rng.IntN(len(m.state)), m.randomKey()
		switch m.rng.IntN(300) {
		case 0:
			r.flush()
		case 1: // a range delete, from inside its scan
			check(m.t, batch.Scan(modelBucket(b), key, m.randomKey(), func(key, _ []byte) bool {
				m.set(batch, b, key, nil)
				return true
			}))
		case 21:
			check(m.t, batch.Spill())
		case 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20:
			m.set(batch, b, key, nil)
		default:
			m.set(batch, b, key, m.randomValue())
		}
	}
	batch.SetMark(Mark{Index: batch.Mark().Index + 1})
	m.compare(batch, m.state)
	check(m.t, batch.Commit())
}

// set puts a value, whose weight is its length, or deletes a key.
func (m *modelRun) set(batch *Batch, b int, key, value []byte) {
	batch.PutWeighted(modelBucket(b), key, value, uint32(len(value)), len(m.state[b][string(key)]) > 0)
	if m.state[b][string(key)] = value; value == nil {
		batch.Delete(modelBucket(b), key)
		delete(m.state[b], string(key))
	}
}

// compare tries some point reads, and a count and a scan of each bucket.
func (m *modelRun) compare(r Counter, want model) {
	m.t.Helper()
	for b := range want {
		for range 20 {
			key := m.randomKey()
			got, err := r.Get(modelBucket(b), key)
			check(m.t, err)
			if value, exists := want[b][string(key)]; exists != (got != nil) || !bytes.Equal(got, value) {
				m.t.Fatalf("key %.4s: got %d bytes (found: %t), want %d (%t)", key, len(got), got != nil, len(value), exists)
			}
		}
		var from, to []byte
		if m.rng.IntN(2) == 0 {
			from, to = m.randomKey(), m.randomKey()
		}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want[b])), func(key string) bool {
			return key < string(from) || (to != nil && key >= string(to))
		})
		count, err := r.Count(modelBucket(b), from, to)
		check(m.t, err)
		if weighted := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return len(want[b][key]) == 0 }); count != int64(len(weighted)) {
			m.t.Fatalf("the count is %d, want %d", count, len(weighted))
		}
		check(m.t, r.Scan(modelBucket(b), from, to, func(key, value []byte) bool {
			if len(keys) == 0 || keys[0] != string(key) || !bytes.Equal(value, want[b][keys[0]]) {
				m.t.Fatalf("the scan gave key %.4s, which is not the model's next entry", key)
			}
			keys = keys[1:]
			return true
		}))
		if len(keys) > 0 {
			m.t.Fatalf("the scan missed key %.4s", keys[0])
		}
	}
}

// swap lets a copy of the replica run ahead, and installs its file.
func (m *modelRun) swap() {
	donor := newReplica(m.t)
	donor.install(donor.stage(m.image()))
	m.write(donor)
	m.install(m.stage(donor.image()))
	check(m.t, donor.Close())
}

func (m *modelRun) releaseViews() {
	for v, state := range m.pinned {
		m.compare(v, state)
		v.Release()
	}
	clear(m.pinned)
}

func (m *modelRun) awaitDefragmentation() {
	if m.defrag != nil {
		if err := receive(m.t, "a defragmentation", m.defrag); !errors.Is(err, ErrSuperseded) {
			check(m.t, err)
		}
		m.defrag = nil
	}
}

func (m *modelRun) step() {
	switch m.rng.IntN(20) {
	case 0:
		m.swap()
	case 1:
		m.awaitDefragmentation()
		m.releaseViews()
		m.restart()
	case 2, 3:
		m.awaitDefragmentation()
		m.defrag = inBackground(func() error { return m.Defragment(patient(m.t)) })
	case 4, 5:
		if v := m.Pin(); m.pinned[v][0] == nil {
			m.pinned[v] = m.state.clone()
		} else {
			v.Release()
		}
	case 6, 7:
		m.flush()
	default:
		m.write(m.replica)
	}
}

func TestBackendMatchesAModel(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &modelRun{
				replica: newReplica(t, func(l *limits) { l.flushBytes = 200 << 10 }),
				rng:     rand.New(rand.NewPCG(seed, 0)), state: model{}.clone(), pinned: map[*View]model{},
			}
			defer m.releaseViews()
			for range 100 {
				m.step()
				v := m.Pin()
				m.compare(v, m.state)
				v.Release()
			}
			m.awaitDefragmentation()
			m.image() // verifies the file
		})
	}
}

// Readers check whole states while everything else happens at once. Under the
// race detector this is the test of the package's locking.
//
// Promises: read-2.
func TestConcurrentReadsEachSeeOneState(t *testing.T) {
	r := newReplica(t, func(l *limits) {
		l.flushEvery, l.scrubEvery, l.sweepBytes = time.Millisecond, time.Millisecond, 64<<10
	})
	stop := make(chan struct{})
	var others sync.WaitGroup
	defer others.Wait()
	defer close(stop)
	repeat := func(try func() error) {
		others.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
				}
				if err := try(); err != nil && !errors.Is(err, ErrSuperseded) {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func() error { return r.Defragment(t.Context()) })
	for range 3 {
		var seen uint64
		repeat(func() error {
			v := r.Pin()
			defer v.Release()
			if v.Mark().Index < seen {
				return fmt.Errorf("the index went back from %d to %d", seen, v.Mark().Index)
			}
			seen = v.Mark().Index
			return stateError(v)
		})
	}
	for round := range uint64(8) {
		start := 600 * round
		staged := r.stage(snapshotAt(t, start+600, int64(start+200)))
		for i := start + 1; i <= start+300; i++ {
			r.applyTo(i)
			if i%50 == 0 {
				r.compact(max(int64(i)-100, r.mark().Floor))
				r.flush()
			}
		}
		r.install(staged)
	}
}
