package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

const (
	notStranded = math.MaxInt64
	idName      = "swapline-archive-id"
)

const (
	stepMkdir  vfs.Step = "archive.mkdir"
	stepID     vfs.Step = "archive.id"
	stepRemove vfs.Step = "archive.remove"
)

// Options configures an Archiver.
type Options struct {
	Dir string
	// Retention is how far back a restore must be able to go.
	Retention time.Duration
	Store     *store.Store
	// Ready reports whether the replica has caught up once, and its file is sound.
	Ready func() bool
	// Committed returns a log index that covers every acknowledged write.
	Committed func() (uint64, error)
	// Recall passes take some of the entries that follow a history, from another replica's log, until it returns false.
	// It fails as [follow.Follower.Recall] does.
	Recall func(ctx context.Context, after epoch.History, take func([]*raftpb.Entry) bool) error
	// Wall reads the wall clock, if it is set.
	Wall    func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// An Archiver keeps an archive up to date with one replica.
type Archiver struct {
	Options
	disk disk
	// tried is closed once the first try to open the directory, which may hang, has set lock and owner.
	tried chan struct{}
	lock  io.Closer
	owner uint64
	// doubted is set if the newest base may have come from a disk that was set aside, or a state in dispute.
	doubted atomic.Bool
	// era is that of the files being written.
	era atomic.Uint64

	// saved is the last index in a closed file.
	saved atomic.Uint64
	// opened is a moment before the start. Lags count from it, so that no setting of the clock hides one.
	opened time.Time
	// recorded is a time, in nanoseconds since then, by which every acknowledged write is in a closed file.
	// Zero is unknown.
	recorded atomic.Int64
	// stranded is the same for the changes that are known to have a base, or notStranded if all have one.
	stranded atomic.Int64
	// recordedBytes counts the changes since the newest base.
	recordedBytes atomic.Int64
	// restarted is raised when the changes have begun at a new place, which may need a base, and restarts counts that.
	restarted wait.Signal
	restarts  atomic.Uint64
	gaps      prometheus.Counter
}

// Open fails only for a directory that can never do. Run keeps trying one whose disk fails. The caller must Close the result.
func Open(o Options) (*Archiver, error) {
	a := &Archiver{Options: o, restarted: wait.NewSignal(), tried: make(chan struct{})}
	a.opened, a.disk.abandoned = time.Now().Add(-time.Second), make(chan struct{})
	if a.Wall == nil {
		a.Wall = time.Now
	}
	a.doubted.Store(o.Store.Dir.Doubted().Exists())
	if err := a.tryDir(); errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("another replica is using %s: give each its own directory", o.Dir)
	} else if errors.Is(err, syscall.ENOTDIR) {
		return nil, err
	}
	declare := metric.In(o.Metrics)
	declare.GaugeFunc("swapline_archive_lag_seconds", "Writes acknowledged longer ago than this can be restored from the archive. Infinite until that is first known.", a.Lag)
	a.gaps = declare.Counter("swapline_archive_gaps_total", "Times that the archive could not go on from its last entry in this cluster.")
	return a, nil
}

// tryDir does not wait for a disk that hangs.
func (a *Archiver) tryDir() error {
	var err error
	last, held := closing.Load(a.Dir)
	a.disk.calls.Go(func() {
		defer close(a.tried)
		if held {
			<-last.(chan struct{})
		}
		err = a.openDir()
	})
	select {
	case <-a.tried:
		return err
	case <-time.After(openPatience):
		a.Logger.Error("the archive's disk does not answer, so the replica starts without it", "dir", a.Dir)
		return nil
	}
}

// openDir creates the directory if it is missing, and locks it, unless that has been done.
func (a *Archiver) openDir() error {
	if a.lock != nil {
		return nil
	}
	if err := vfs.Mkdir(stepMkdir, a.Dir); err != nil {
		return err
	}
	lock, err := vfs.Lock(a.Dir)
	if err != nil {
		return err
	}
	if a.owner, err = ownerOf(a.Dir); err != nil {
		return errors.Join(err, lock.Close())
	}
	a.lock = lock
	return nil
}

// keepTrying logs the failures of some work, and reports whether it succeeded before ctx ended.
func (a *Archiver) keepTrying(ctx context.Context, work func() error) bool {
	complaints := rate.Sometimes{Interval: complaintInterval}
	for {
		err := work()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		complaints.Do(func() {
			a.Logger.Error("cannot write to the archive, and will keep trying", "dir", a.Dir, "error", err)
		})
		if !wait.Sleep(ctx, retryPause) {
			return false
		}
	}
}

// ownerOf returns the directory's ID, which it draws on first use.
func ownerOf(dir string) (uint64, error) {
	path := filepath.Join(dir, idName)
	text, err := vfs.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = fmt.Appendf(nil, "%016x\n", datadir.NewID())
		err = vfs.WriteFile(stepID, path, text)
	}
	if err != nil {
		return 0, err
	}
	id, err := strconv.ParseUint(strings.TrimSpace(string(text)), 16, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is damaged: delete it, and later the files that are there now, which will no longer be pruned", path)
	}
	return id, nil
}

// Lag returns the age in seconds from which every acknowledged write can be restored. It is infinite until that is known.
func (a *Archiver) Lag() float64 {
	upTo := min(a.recorded.Load(), a.stranded.Load())
	if upTo == 0 {
		return math.Inf(1)
	}
	return time.Since(a.opened.Add(time.Duration(upTo))).Seconds()
}

// strand notes that what is recorded from now on may have no base.
func (a *Archiver) strand() { a.stranded.CompareAndSwap(notStranded, a.recorded.Load()) }

// Hold returns the index after which the archive still needs the log.
func (a *Archiver) Hold() uint64 { return a.saved.Load() }

// Run archives until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	select {
	case <-a.tried:
	case <-ctx.Done():
		return
	}
	finished := make(chan struct{})
	defer close(finished)
	go a.disk.abandonAfter(ctx, finished)
	if !a.keepTrying(ctx, func() error { return a.disk.do(a.openDir) }) {
		return
	}
	var bases sync.WaitGroup
	bases.Go(func() { (&baseKeeper{Archiver: a}).run(ctx) })
	(&recorder{Archiver: a}).run(ctx)
	bases.Wait()
}

// Close unlocks the directory, as soon as its disk answers.
func (a *Archiver) Close() error {
	var err error
	unlocked := make(chan struct{})
	closing.Store(a.Dir, unlocked)
	go func() {
		a.disk.calls.Wait()
		err = a.unlock()
		closing.CompareAndDelete(a.Dir, unlocked)
		close(unlocked)
	}()
	select {
	case <-unlocked:
		return err
	case <-a.disk.abandoned:
	case <-time.After(closePatience):
	}
	return nil
}

func (a *Archiver) list() (catalog, error) {
	return fromDisk(&a.disk, func() (catalog, error) { return list(a.Dir) })
}

func (a *Archiver) unlock() error {
	if a.lock == nil {
		return nil
	}
	return a.lock.Close()
}

// now is as precise as a name.
func (a *Archiver) now() time.Time { return a.Wall().UTC().Truncate(time.Millisecond) }
