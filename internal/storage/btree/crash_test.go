package btree

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// survivor opens what a power cut left, and requires it to be whole and one of the given states.
func (f *fixture) survivor(device *memoryDevice, step vfs.Step, states ...model) {
	f.t.Helper()
	_, s, err := Open(device, NewCache(1<<20))
	if err != nil {
		f.t.Fatalf("after a power cut before %s: %v", step, err)
	}
	for _, m := range states {
		if m.label == s.Label() {
			if err := errors.Join(m.compare(s, rand.New(rand.NewPCG(1, 1))), s.Verify(f.t.Context())); err != nil {
				f.t.Fatalf("after a power cut before %s: %v", step, err)
			}
			return
		}
	}
	f.t.Fatalf("a power cut before %s left commit %d, and the last to return was %d", step, s.Label()[0], states[0].label[0])
}

// Promises: disk-7.
func TestPowerCutAtEveryWriteAndSync(t *testing.T) {
	eachSeed(t, func(f *fixture) {
		committed, steps := f.model.clone(), map[vfs.Step]bool{}
		f.device.track().before = func(step vfs.Step, _ diskChange) error {
			if f.last.Label() != committed.label {
				panic("the test has lost track of the last commit")
			}
			steps[step] = true
			f.survivor(f.device.afterPowerCut(f.random), step, committed, f.model)
			return nil
		}
		commit := func() {
			f.commit()
			committed = f.model.clone()
		}
		for round := range 12 {
			f.churn(60, 300)
			commit()
			if round%6 == 5 {
				f.file.Purge()
			}
			for f.file.Purging() {
				step, err := f.file.Clean()
				if f.must(err); step.Commit {
					commit()
				}
			}
		}
		for _, step := range []vfs.Step{stepExtent, stepManifest, stepCommit, stepRoot, stepRootSync, stepClean, stepTruncate, stepPunch} {
			if !steps[step] {
				f.t.Errorf("the step %s was never taken", step)
			}
		}
	})
}

// Drafts replace most of what the last commit holds, while no snapshot keeps that.
func TestPowerCutAmongDraftsLeavesNoneOfThemOrAll(t *testing.T) {
	eachSeed(t, func(f *fixture) {
		var states []model
		f.device.track()
		for range 4 {
			states = []model{f.model.clone()}
			f.device.before = func(step vfs.Step, _ diskChange) error {
				f.survivor(f.device.afterPowerCut(f.random), step, states...)
				return nil
			}
			f.last.Release()
			for range 5 {
				f.churn(200, 300)
				f.draft()
			}
			batch := f.batch()
			states = append(states, f.model.clone())
			var err error
			f.last, err = f.file.Commit(batch)
			f.must(err)
			f.check()
		}
	})
}

// The process ends at a failed step, and the next one finds in memory what the disk never got.
func TestFailureThenRestartThenPowerCut(t *testing.T) {
	errDisk := errors.New("input/output error")
	for failing := 1; ; failing++ {
		f := newFixture(t, 1)
		f.churn(100, 300)
		f.commit()
		before, steps := f.model.clone(), 0
		f.device.track().before = func(vfs.Step, diskChange) error {
			if steps++; steps == failing {
				return errDisk
			}
			return nil
		}
		f.churn(100, 300)
		if err := f.tryCommit(); err == nil {
			return
		} else if !errors.Is(err, errDisk) {
			t.Fatal(err)
		}

		states := []model{before, f.model.clone()}
		f.device.before = func(step vfs.Step, _ diskChange) error {
			for range 4 {
				f.survivor(f.device.afterPowerCut(f.random), step, states...)
			}
			return nil
		}
		f.reopen(f.device)
		if f.last.Label() == before.label {
			f.model = before.clone()
		}
		for range 3 {
			// From here on the caller may have cut its log back to what it was shown.
			states = []model{f.model.clone()}
			f.churn(100, 300)
			batch := f.batch()
			states = append(states, f.model.clone())
			f.last.Release()
			var err error
			f.last, err = f.file.Commit(batch)
			f.must(err)
		}
	}
}

func TestFullDiskFailsOnlyTheCleaner(t *testing.T) {
	f := newFixture(t, 1)
	for range 6 {
		f.add(make([]byte, smallestExtent))
		f.churn(100, 300)
		f.commit()
	}
	for room := range 4 {
		f.device.before = func(step vfs.Step, _ diskChange) error {
			if step == stepClean {
				if room--; room < 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		}
		var err error
		for f.file.Purge(); f.file.Purging(); f.commit() {
			_, err = f.file.Clean()
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		f.check()
	}
}

func TestOneDamagedRootLosesNoCommit(t *testing.T) {
	f := newFixture(t, 1)
	for range 2 {
		f.churn(10, 10)
		f.commit()
		for place := range rootCopies {
			device := deviceWith(f.device.data)
			clear(device.data[place*blockSize:][:blockSize])
			f.survivor(device, "nothing", f.model)
		}
	}
}

func TestLaterFormatIsNotDamage(t *testing.T) {
	device := newFixture(t, 1).device
	order.PutUint32(device.data[len(rootMagic):], uint32(NewestFormat)+1)
	order.PutUint32(device.data[rootSize-checksumSize:], checksum(device.data[:rootSize-checksumSize]))
	if _, _, err := Open(device, NewCache(0)); !errors.Is(err, vfs.ErrVersion) || errors.Is(err, vfs.ErrDamaged) {
		t.Fatal(err)
	}
}
