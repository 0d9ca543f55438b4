package btree

import (
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// killSome deletes one record in every so many, and all of a random run.
func (f *fixture) killSome(every, run int) {
	ids := f.model.ids()
	first := f.random.IntN(len(ids))
	for i, id := range ids {
		if f.random.IntN(every) == 0 || first <= i && i < first+run {
			f.records[id] = nil
		}
	}
}

func (f *fixture) addMany(count, size int) {
	for range count {
		f.add(randomBytes(f.random, size))
	}
}

// beginMerge makes garbage until the cleaner plans to remove all that is in excess.
func (f *fixture) beginMerge() *Merge {
	for {
		f.addMany(400, 20_000)
		f.commit()
		f.killSome(2, 0)
		f.commit()
		_, m, err := f.file.BeginClean(Goal{Free: 1 << 30, Write: 1 << 30})
		if f.must(err); m != nil {
			return m
		}
	}
}

func (f *fixture) endMerge(m *Merge) {
	f.t.Helper()
	_, err := f.file.EndClean(m)
	f.must(err)
}

// Records die, whole extents with them, and their space is wanted again: before the copy, during it and after it.
func TestMergeBesideCommits(t *testing.T) {
	eachSeed(t, func(f *fixture) {
		var device sync.Mutex // whose Sync is for one goroutine
		f.file.device = lockedDevice{f.device, &device}
		commits := func() {
			for range f.random.IntN(4) {
				f.killSome(10, 120)
				f.addMany(f.random.IntN(2*manyRecords), 1000)
				f.churn(100, 300)
				f.commit()
			}
		}
		for range 4 {
			m := f.beginMerge()
			commits()
			var copying sync.WaitGroup
			copying.Go(func() { m.Copy(f.file.device, nil) })
			commits()
			copying.Wait()
			commits()
			f.endMerge(m)
			f.commit()
			f.check()
		}
		f.reopen(deviceWith(f.device.data))
		f.check()
	})
}

type lockedDevice struct {
	Device
	mu *sync.Mutex
}

func (d lockedDevice) Sync(step vfs.Step) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Device.Sync(step)
}

// A commit of many records and trees comes between the merge's writes.
func TestPowerCutAtEveryStepOfAMergeBesideACommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	m := f.beginMerge()
	committed, interrupted := f.model.clone(), false
	commit := func() {
		f.commit()
		committed = f.model.clone()
	}
	f.device.track().before = func(step vfs.Step, _ diskChange) error {
		f.survivor(f.device.afterPowerCut(f.random), step, committed, f.model)
		if step == stepClean && !interrupted {
			interrupted = true
			f.killSome(10, 120)
			f.addMany(manyRecords, 1000)
			f.churn(100, 300)
			commit()
		}
		return nil
	}
	m.Copy(f.device, nil)
	f.endMerge(m)
	commit()
	if f.check(); !interrupted {
		t.Fatal("the merge wrote nothing")
	}
}

func TestRefusedMergeGivesItsSpaceBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	m, room := f.beginMerge(), 1
	f.device.before = func(step vfs.Step, _ diskChange) error {
		if room--; step == stepClean && room < 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	m.Copy(f.device, nil)
	f.killSome(10, 120)
	f.commit()
	if _, err := f.file.EndClean(m); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	f.device.before = nil
	f.file.Purge()
	f.cleanFully()
	if u := f.last.Usage(); u.File > u.Live+2*usualExtent {
		t.Fatalf("%+v", u)
	}
	f.check()
}

// The sync may have dropped what the commit had written by then.
func TestNoCommitFollowsAMergesFailedSync(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	m, committed := f.beginMerge(), f.model.clone()
	f.device.track().before = func(step vfs.Step, _ diskChange) error {
		if step == stepCleanSync {
			return syscall.EIO
		}
		if step == stepManifest {
			m.Copy(f.device, nil)
		}
		return nil
	}
	f.addMany(10, 1000)
	if err := f.tryCommit(); err == nil {
		t.Error("the commit was made")
	}
	f.survivor(f.device.afterPowerCut(f.random), stepCommit, committed)
}
