package btree

import (
	"bytes"
	"fmt"
	"testing"
)

// An overwriter keeps so many records, and replaces them at random.
type overwriter struct {
	*fixture
	ids   []ID
	value []byte
}

const overwrittenSize = 4000

func newOverwriter(t *testing.T, megabytes int) *overwriter {
	t.Parallel()
	o := &overwriter{fixture: newFixture(t, 1), value: make([]byte, overwrittenSize)}
	for range megabytes << 20 / overwrittenSize {
		o.ids = append(o.ids, o.add(o.value))
	}
	o.commit()
	return o
}

// overwrite replaces a fiftieth of the records in each of so many commits.
func (o *overwriter) overwrite(commits int) {
	for range commits {
		for _, i := range o.random.Perm(len(o.ids))[:len(o.ids)/50] {
			o.records[o.ids[i]] = nil
			o.ids[i] = o.add(o.value)
		}
		o.commit()
		o.cleanFully()
	}
}

func (o *overwriter) overLive() float64 {
	return float64(len(o.device.data)) / float64(len(o.ids)*overwrittenSize)
}

func TestOverwrittenFileSettles(t *testing.T) {
	o := newOverwriter(t, 100)
	o.overwrite(150)
	if ratio, extents := o.overLive(), len(o.last.heaps[recordHeap].extents); ratio > 1.5 || extents > 200 {
		t.Fatalf("the file is %.2f times its records, in %d extents", ratio, extents)
	}
	o.check()
}

// Half the data is written again under a pin. That costs little more than the new data itself.
func TestPinnedFileGrowsSlowlyAndRecovers(t *testing.T) {
	o := newOverwriter(t, 100)
	o.overwrite(20)
	pinned := o.pin()
	want, before := o.model.clone(), o.overLive()
	o.overwrite(20)
	if grown := o.overLive() - before; grown > 0.55 {
		t.Fatalf("the file grew by %.2f times its records, for 0.4 written", grown)
	}
	o.must(want.compare(pinned, o.random))
	pinned.Release()
	o.overwrite(1)
	if u := o.last.Usage(); u.Garbage > u.Live/4 {
		t.Fatalf("after the pin: %+v", u)
	}
}

// Some reader is always old, so the cleaner cannot just wait for them to leave.
func TestOverlappingPinsDoNotStopTheCleaner(t *testing.T) {
	o := newOverwriter(t, 50)
	older := o.pin()
	for range 30 {
		newer := o.pin()
		o.overwrite(4)
		older.Release()
		older = newer
	}
	if u := o.last.Usage(); u.Garbage > u.Live {
		t.Fatalf("%+v", u)
	}
}

func TestFileShrinksAfterAMassDeletion(t *testing.T) {
	o := newOverwriter(t, 120)
	for i, id := range o.ids {
		if i%10 != 0 {
			o.records[id] = nil
		}
	}
	o.commit()
	o.cleanFully()
	if size := len(o.device.data); size > 20<<20 {
		t.Fatalf("12 MiB of records take %d MiB", size>>20)
	}
	o.check()
}

func TestQuietFileKeepsFewExtents(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	for n := range 2000 {
		f.add(make([]byte, 100))
		f.trees[0][key(0, f.random.IntN(n+1))] = cell{[]byte("value"), 1}
		f.commit()
		f.cleanFully()
	}
	extents := 0
	for _, h := range f.last.heaps {
		extents += len(h.extents)
	}
	if extents > 30 || len(f.device.data) > 4<<20 {
		t.Fatalf("%d extents in %d bytes", extents, len(f.device.data))
	}
	f.check()
}

func TestScatteredChangesWriteFewLeaves(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	const keys, commits, changes = 100_000, 100, 200
	for n := range keys {
		f.trees[0][key(0, n)] = cell{make([]byte, 20), 1}
	}
	f.commit()
	before := f.device.written
	for range commits {
		for range changes {
			f.trees[0][key(0, f.random.IntN(keys))] = cell{randomBytes(f.random, 20), 2}
		}
		f.commit()
	}
	if each := (f.device.written - before) / (commits * changes); each > blockSize/3 {
		t.Fatalf("a change cost %d bytes", each)
	}
	f.check()
}

func TestGroupsDoNotAllEmptyTheirBuffersInOneCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	const keys, commits, stride = 400_000, 40, 200
	write := func(first, step int) int64 {
		var batch Batch
		for n := first; n < keys; n += step {
			batch.Trees[0] = append(batch.Trees[0], Change{Key: fleetKey(nil, n), Value: make([]byte, 24), Weight: 1})
		}
		s, err := f.file.Commit(&batch)
		f.must(err)
		s.Release()
		return f.file.PageBytes()
	}
	whole := write(0, 1)
	for i := range commits {
		if written := write(i*77%stride, stride); written > whole/3 {
			t.Fatalf("commit %d wrote %d bytes of a tree of %d", i, written, whole)
		}
	}
}

func TestPurgeLeavesNoTraceOfWhatWasDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	secret := func(n int) []byte { return fmt.Append(nil, "a secret of number ", n) }
	var secrets []ID
	for n := range 60_000 {
		f.trees[n%2*5][key(1, n)[:40]] = cell{randomBytes(f.random, 400), 1}
		if f.add([]byte("public")); n%500 == 0 {
			f.trees[5][key(1, n)[:40]+"!"], secrets = cell{secret(n), 1}, append(secrets, f.add(secret(n)))
		}
	}
	f.commit()
	for i, id := range secrets {
		f.trees[5][key(1, i*500)[:40]+"!"], f.records[id] = cell{}, nil
	}
	f.commit()
	if image, _ := imageOf(f.last, 0); bytes.Count(image, []byte("a secret")) > len(secrets) {
		t.Fatal("an image holds dead records")
	}
	f.file.Purge()
	for f.clean(1) {
		f.churn(5, 100) // a purge ends although writes go on
		f.commit()
	}
	if f.file.Purging() || bytes.Contains(f.device.data, []byte("a secret")) {
		t.Fatal("the purge did not end, or left something")
	}
	f.check()
}

func TestLeewaySparesWritesUntilItEnds(t *testing.T) {
	o := newOverwriter(t, 60)
	written := func(leeway int64) int64 {
		o.file.SetLeeway(leeway)
		o.overwrite(30)
		before := o.device.written
		o.overwrite(30)
		return o.device.written - before
	}
	if without, with := written(0), written(30<<20); with > without*3/4 {
		t.Fatalf("%d bytes were written with leeway, and %d without", with, without)
	}
	o.file.SetLeeway(0)
	o.cleanFully()
	if u := o.last.Usage(); u.Garbage > u.Live/4 {
		t.Fatalf("after the leeway: %+v", u)
	}
	o.check()
}
