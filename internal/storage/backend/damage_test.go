package backend

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Package btree tries every bit and every write. These tests are of who hears of the damage.

// A harm changes the bytes of a file that holds revision 500.
type harm func(file []byte) []byte

// blockOf returns the 4 KiB of a file where a revision's value starts.
func blockOf(file []byte, revision uint64) []byte {
	return file[bytes.Index(file, valueAt(revision))&^4095:][:4096]
}

// recordHarms are those that a read of the history runs into.
var recordHarms = map[string]harm{
	"flipped value":   func(file []byte) []byte { blockOf(file, 500)[4000] ^= 1; return file },
	"lost write":      func(file []byte) []byte { clear(blockOf(file, 500)); return file },
	"misplaced write": func(file []byte) []byte { copy(blockOf(file, 500), blockOf(file, 700)); return file },
	"cut short":       func(file []byte) []byte { return file[:bytes.Index(file, valueAt(500))] },
}

// fileHarms keep a file from being opened.
var fileHarms = map[string]harm{
	"both roots zeroed": func(file []byte) []byte { clear(file[:8192]); return file },
	"zeroed manifest":   func(file []byte) []byte { clear(file[len(file)-4096:]); return file },
	"empty":             func(file []byte) []byte { return file[:1] },
}

func forEachHarm(t *testing.T, test func(*testing.T, harm), sets ...map[string]harm) {
	for _, set := range sets {
		for name, h := range set {
			t.Run(name, func(t *testing.T) { test(t, h) })
		}
	}
}

// healthyReplica has 1,000 entries in a file that no background job is reading.
func healthyReplica(t *testing.T, tune ...func(*limits)) *replica {
	r := newReplica(t, tune...)
	r.install(r.stage(snapshotAt(t, 1000, 0)))
	return r
}

// harm changes the newest file in place, as a failing disk would.
func (r *replica) harm(h harm) {
	path, err := NewestFile(r.dir)
	check(r.t, err)
	contents, err := os.ReadFile(path)
	check(r.t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(r.t, err)
	contents = h(contents)
	_, err = f.Write(contents)
	check(r.t, errors.Join(err, f.Truncate(int64(len(contents))), f.Close()))
}

func (r *replica) expectDamageReported() {
	r.t.Helper()
	expectError(r.t, "the failure", receive(r.t, "the report of damage", r.failures), vfs.ErrDamaged)
	_, err := r.Checkpoint(patient(r.t))
	expectError(r.t, "a checkpoint of a damaged file", err, vfs.ErrDamaged)
}

// Promises: disk-3.
func TestReadOfDamageIsAnErrorAndNeverAWrongAnswer(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		r.harm(h)
		v := r.Pin()
		defer v.Release()
		refused := 0
		for i := uint64(1); i <= 1000; i++ {
			got, err := v.Get(historyBucket, revisionKey(i))
			if errors.Is(err, vfs.ErrDamaged) {
				refused++
			} else if err != nil || !bytes.Equal(got, valueAt(i)) {
				t.Fatalf("revision %d: got %.16q, %v", i, got, err)
			}
		}
		if refused == 0 {
			t.Fatal("no read met the damage")
		}
		expectError(t, "a scan", stateError(v), vfs.ErrDamaged)
		r.expectDamageReported()
	}, recordHarms)
}

func TestFlushOntoDamageFailsWithoutACrash(t *testing.T) {
	r := healthyReplica(t)
	r.harm(func(file []byte) []byte { blockOf(file, 950)[4000] ^= 1; return file }) // in a leaf, as an image has those first
	var err error
	for index := uint64(1100); err == nil && index <= 1300; index += keyCount { // the first may only go into a buffer
		r.applyTo(index)
		err = r.Flush(patient(t))
	}
	expectError(t, "the flush", err, vfs.ErrDamaged)
	r.expectDamageReported()
}

// Promises: disk-3.
func TestDamagedFileIsNeverSent(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		c, err := r.Checkpoint(patient(t))
		check(t, err)
		defer c.Release()
		r.harm(h)
		_, err = c.WriteTo(io.Discard)
		expectError(t, "the send", err, vfs.ErrDamaged)
		r.expectDamageReported()
	}, recordHarms)
}

func TestDamagedSnapshotIsRefusedAndTheReplicaGoesOn(t *testing.T) {
	r := newReplica(t)
	forEachHarm(t, func(t *testing.T, h harm) {
		_, err := r.tryStage(h(snapshotAt(t, 1000, 0)))
		expectError(t, "staging", err, vfs.ErrDamaged)
	}, recordHarms, fileHarms)
	r.awaitOneFile()
	r.applyTo(10)
	r.flush()
}

func TestDamageWhileStoppedIsFoundAtStart(t *testing.T) {
	forEachHarm(t, func(t *testing.T, h harm) {
		r := healthyReplica(t)
		check(t, r.Close())
		r.harm(h)
		if err := r.open(); err != nil {
			expectError(t, "Open", err, vfs.ErrDamaged)
		} else {
			r.expectDamageReported()
		}
	}, recordHarms, fileHarms)
}

// Each pass takes several steps, and there are commits between them.
func scrubUnderWrites(l *limits) { l.scrubEvery, l.scrubBytes = 100*time.Microsecond, 1 }

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	r := healthyReplica(t, scrubUnderWrites)
	r.harm(recordHarms["lost write"])
	for ctx := patient(t); r.Flush(ctx) == nil; time.Sleep(time.Millisecond) {
		r.applyTo(r.mark().Index + 1)
	}
	r.expectDamageReported()
}

func TestScrubFindsNothingInAFileThatKeepsChanging(t *testing.T) {
	r := newReplica(t, scrubUnderWrites)
	for range 150 {
		r.churn()
	}
	r.expect(150 * 200)
}

func TestDefragmentationDoesNotLaunderDamage(t *testing.T) {
	r := healthyReplica(t)
	r.harm(recordHarms["flipped value"])
	r.compact(10)
	expectError(t, "defragmentation", r.Defragment(patient(t)), vfs.ErrDamaged)
	r.expectDamageReported()
}

// Promises: disk-11.
func TestFailedReadIsNotDamage(t *testing.T) {
	r := healthyReplica(t)
	r.beforeRead.Store(new(func() error { return syscall.EIO }))
	v := r.Pin()
	_, readErr := v.Get(historyBucket, revisionKey(500))
	v.Release()
	r.beforeRead.Store(nil)
	for _, err := range []error{readErr, receive(t, "the report", r.failures)} {
		if !errors.Is(err, syscall.EIO) || errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("got %v, want an I/O error that is not damage", err)
		}
	}
	r.restart()
	r.expect(1000)
}

func TestOpenDeletesOnlyItsOwnFiles(t *testing.T) {
	r := healthyReplica(t)
	r.awaitOneFile()
	foreign := []string{"copy.db", "state-1.db", "state-000001.old.db", "staged-01.tmp", "notes.tmp"}
	want := slices.Sorted(slices.Values(append(r.fileNames(), foreign...)))
	for _, name := range append(foreign, "state-000001.db", "staged-7.tmp") {
		check(t, os.WriteFile(filepath.Join(r.dir, name), nil, 0o600))
	}
	r.restart()
	if got := r.fileNames(); !slices.Equal(got, want) {
		t.Errorf("the directory holds %q, want %q", got, want)
	}
}
