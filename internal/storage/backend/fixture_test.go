package backend

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// The tests replicate a toy state machine. Entry i sets one of a few keys and
// adds revision i to a history, which compaction removes below the floor.
const (
	keysBucket    Bucket = 0
	historyBucket        = Records

	keyCount = 100
	// upgradeIndex is the entry from which a file may have the newest format.
	upgradeIndex = 20
	// watchdog is how long a step may take before it counts as a deadlock.
	watchdog = 30 * time.Second
)

func keyAt(index uint64) []byte       { return fmt.Appendf(nil, "key-%03d", index%keyCount) }
func revisionKey(index uint64) []byte { return appendRecordKey(nil, btree.ID{Major: index}) }

func valueAt(index uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "value-%09d;", index), 32)
}

// sweepHistory removes a few revisions below the floor.
func sweepHistory(s *Sweep) (more bool, err error) {
	var from []byte // after the last that this sweep has removed, since it still reads those
	if len(s.records) > 0 {
		from = revisionKey(s.records[len(s.records)-1].Major + 1)
	}
	removed := 0
	err = s.Scan(historyBucket, from, revisionKey(uint64(s.Mark().Floor)), func(key, _ []byte) bool {
		if more = removed == 50; !more {
			s.Delete(historyBucket, key)
			removed++
		}
		return !more
	})
	return more, err
}

// testLimits flush only on demand, and make background work take many steps.
func testLimits() limits {
	l := defaultLimits
	l.flushEvery, l.scrubEvery = time.Hour, time.Hour
	l.sweepBytes, l.flushGrowth = 1, 0
	return l
}

// A replica is a Handle with the toy state machine.
type replica struct {
	*Handle
	t        testing.TB
	dir      string
	limits   limits
	registry *prometheus.Registry
	failures chan error
	heavy    bool // see Options.PretendHeavy
	// beforeSweep, if set, runs on the flusher before each step of compaction.
	beforeSweep atomic.Pointer[func(*Sweep)]
	// These run before each sync and read of a file that has been opened or installed, and can fail it.
	beforeSync, beforeRead atomic.Pointer[func() error]
}

type hookedDevice struct {
	btree.Device
	replica *replica
}

func (d hookedDevice) Sync(step vfs.Step) error {
	if hook := d.replica.beforeSync.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return err
		}
	}
	return d.Device.Sync(step)
}

func (d hookedDevice) ReadAt(p []byte, offset int64) (int, error) {
	if hook := d.replica.beforeRead.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return 0, err
		}
	}
	return d.Device.ReadAt(p, offset)
}

func newReplica(t testing.TB, tune ...func(*limits)) *replica {
	t.Helper()
	r := &replica{t: t, dir: t.TempDir(), limits: testLimits()}
	r.limits.openEngine = func(d btree.Device, c *btree.Cache) (*btree.File, *btree.Snapshot, error) {
		return btree.Open(hookedDevice{d, r}, c)
	}
	for _, change := range tune {
		change(&r.limits)
	}
	check(t, r.open())
	t.Cleanup(func() {
		check(t, r.Close())
		if len(r.failures) > 0 {
			t.Errorf("the backend failed: %v", <-r.failures)
		}
	})
	return r
}

func (r *replica) open() error {
	failures := make(chan error, 2)
	r.registry, r.failures = prometheus.NewRegistry(), failures
	h, err := open(Options{
		Dir: r.dir, Quota: 1 << 30, Logger: slog.New(slog.DiscardHandler), Metrics: r.registry,
		Fail: func(err error) { failures <- err }, Convert: copyEntries, PretendHeavy: r.heavy,
		MayUpgrade: func(next Reader) (bool, error) { return next.Mark().Index >= upgradeIndex, nil },
		Sweep: func(s *Sweep) (bool, error) {
			if hook := r.beforeSweep.Load(); hook != nil {
				(*hook)(s)
			}
			return sweepHistory(s)
		},
	}, r.limits)
	if err == nil {
		r.Handle = h
	}
	return err
}

func (r *replica) restart() {
	r.t.Helper()
	check(r.t, r.Close())
	check(r.t, r.open())
}

// afterCrash returns a replica started on a copy of the directory as it is now.
func (r *replica) afterCrash() *replica {
	r.t.Helper()
	copied := newReplica(r.t)
	check(r.t, copied.Close())
	copied.dir = r.t.TempDir()
	for _, name := range r.fileNames() {
		contents, err := os.ReadFile(r.dir + "/" + name)
		for before := []byte(nil); err == nil && !bytes.Equal(before, contents); { // a copy is a crash only if the file stood still
			before = contents
			contents, err = os.ReadFile(r.dir + "/" + name)
		}
		if !errors.Is(err, os.ErrNotExist) {
			check(r.t, errors.Join(err, os.WriteFile(copied.dir+"/"+name, contents, 0o600)))
		}
	}
	check(r.t, copied.open())
	return copied
}

func (r *replica) fileNames() (names []string) {
	entries, err := os.ReadDir(r.dir)
	check(r.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// awaitOneFile waits until retired and discarded files are closed and gone.
func (r *replica) awaitOneFile() {
	r.t.Helper()
	waittest.Until(r.t, "only the live file is left", func() bool { return r.openFiles() == 1 && len(r.fileNames()) == 1 })
}

func (r *replica) mark() Mark { return r.view.Load().mark }

// applyTo applies the entries up to last, as one batch.
func (r *replica) applyTo(last uint64) {
	b := r.Begin()
	applyEntries(b, last)
	b.Publish()
}

func applyEntries(b *Batch, last uint64) {
	for i := b.Mark().Index + 1; i <= last; i++ {
		b.Put(keysBucket, keyAt(i), valueAt(i))
		b.Put(historyBucket, revisionKey(i), valueAt(i))
	}
	b.SetMark(Mark{Index: last, Term: 1, Revision: int64(last), Floor: b.Mark().Floor})
}

func (r *replica) compact(floor int64) {
	b := r.Begin()
	mark := b.Mark()
	mark.Floor = floor
	b.SetMark(mark)
	b.Publish()
}

func (r *replica) flush() {
	r.t.Helper()
	check(r.t, r.Flush(patient(r.t)))
}

// image returns the replica's file, as a donor would send it.
func (r *replica) image() []byte {
	r.t.Helper()
	c, err := r.Checkpoint(patient(r.t))
	check(r.t, err)
	defer c.Release()
	var image bytes.Buffer
	_, err = c.WriteTo(&image)
	check(r.t, err)
	return image.Bytes()
}

// snapshotAt returns another replica's file at the given index and floor.
func snapshotAt(t testing.TB, index uint64, floor int64) []byte {
	t.Helper()
	donor := newReplica(t)
	donor.applyTo(index)
	donor.compact(floor)
	defer func() { check(t, donor.Close()) }() // or its sweep would go on
	return donor.image()
}

func (r *replica) tryStage(image []byte) (*Staged, error) {
	staging, err := r.Stage(int64(len(image)))
	if err != nil {
		return nil, err
	}
	defer staging.Discard()
	if _, err := staging.Write(image); err != nil {
		return nil, err
	}
	return staging.Finish(patient(r.t))
}

func (r *replica) stage(image []byte) *Staged {
	r.t.Helper()
	staged, err := r.tryStage(image)
	check(r.t, err)
	return staged
}

// install commits and publishes a snapshot, and fails the test if that hangs.
func (r *replica) install(staged *Staged) {
	r.t.Helper()
	check(r.t, receive(r.t, "the swap", inBackground(func() error {
		err := staged.Commit()
		if err == nil {
			r.Install(staged)
		}
		return err
	})))
}

// pauseFlusher stops the flusher that next reaches a step of compaction for
// which when holds. It returns a wait for that, and a way to let it go on.
func (r *replica) pauseFlusher(when func(*Sweep) bool) (awaitPause, resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	var taken atomic.Bool
	hook := func(s *Sweep) {
		if !taken.Load() && when(s) && taken.CompareAndSwap(false, true) {
			close(paused)
			<-resumed
		}
	}
	r.beforeSweep.Store(&hook)
	resume = sync.OnceFunc(func() { close(resumed) })
	r.t.Cleanup(resume)
	return func() { r.t.Helper(); receive(r.t, "the flusher's pause", paused) }, resume
}

// stateError compares everything in a reader with the toy state at its mark.
func stateError(r Reader) error {
	mark := r.Mark()
	for i := mark.Index; i > 0 && i+keyCount > mark.Index; i-- {
		if got, err := r.Get(keysBucket, keyAt(i)); err != nil {
			return err
		} else if !bytes.Equal(got, valueAt(i)) {
			return fmt.Errorf("at index %d, %s is %.16q and not entry %d's value", mark.Index, keyAt(i), got, i)
		}
	}
	next := uint64(max(mark.Floor, 1))
	err := r.Scan(historyBucket, revisionKey(next), nil, func(key, value []byte) bool {
		right := bytes.Equal(key, revisionKey(next)) && bytes.Equal(value, valueAt(next))
		if right {
			next++
		}
		return right
	})
	if err == nil && next != mark.Index+1 {
		err = fmt.Errorf("at index %d with floor %d, the history breaks at revision %d", mark.Index, mark.Floor, next)
	}
	return err
}

// expect checks that the replica holds exactly the state at index.
func (r *replica) expect(index uint64) {
	r.t.Helper()
	v := r.Pin()
	defer v.Release()
	if v.Mark().Index != index {
		r.t.Fatalf("the applied index is %d, want %d", v.Mark().Index, index)
	}
	check(r.t, stateError(v))
}

// oldestRevision returns the first revision that is physically there.
func (r *replica) oldestRevision() (oldest uint64) {
	v := r.Pin()
	defer v.Release()
	check(r.t, v.Scan(historyBucket, nil, nil, func(key, _ []byte) bool {
		oldest = binary.BigEndian.Uint64(key)
		return false
	}))
	return oldest
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t testing.TB, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}

func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), watchdog)
	t.Cleanup(cancel)
	return ctx
}

func inBackground(run func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- run() }()
	return done
}

func receive[T any](t testing.TB, what string, c <-chan T) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(watchdog):
		t.Fatalf("still waiting for %s after %v", what, watchdog)
		panic("unreachable")
	}
}
