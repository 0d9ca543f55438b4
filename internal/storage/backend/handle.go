package backend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// ErrClosed is returned by calls that Close overtook.
var ErrClosed = errors.New("the backend is closed")

// Options configure a Handle.
type Options struct {
	// Dir holds the state files. It is created if missing.
	Dir string
	// Quota is the most bytes in use that the caller will allow. The backend
	// reports it and sizes its map by it.
	Quota int64
	// Sweep takes one small step of compaction on a file, and reports whether
	// more remain. Each file's flusher calls it, so two calls may overlap.
	Sweep func(*Sweep) (more bool, err error)
	// CheckInBackground lets Open return before the file has passed its check; see Checked.
	CheckInBackground bool
	// Fail is told, once, of damage or a failed commit or read. It may be called on
	// any goroutine, and must neither block nor call the Handle.
	Fail    func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// limits are fixed, except in tests.
type limits struct {
	// flushEvery is how long a change may wait for a flush. A longer wait
	// merges more writes to one page; a restart replays that much of the log.
	flushEvery time.Duration
	// flushBytes of changes are flushed without waiting.
	flushBytes int
	// overlayBytes of waiting changes stop the applier. As many again may be in
	// the flush that it waits for.
	overlayBytes int
	// minSaved is how many leaves of a bucket deferring must save a flush, or it defers nothing.
	minSaved int
	// sweepBytes bounds the work of compaction in one flush; see pacedSweep.
	sweepBytes int
	// sweepLeaves is how many pages compaction may rewrite in one commit.
	sweepLeaves int
	// sweepPause is the most that a step may put off the next. One can pass any
	// number of revisions, if a restore has skipped them.
	sweepPause time.Duration
	// busyRate is the revisions a second from which compaction spares garbage.
	busyRate float64
	// copyBytes is one step of a defragmentation, which delays a flush.
	copyBytes int
	// pinTime is how long a superseded commit stays readable: enough to send
	// 8 GB at 5 MB/s.
	pinTime time.Duration
	// crowdedPinTime replaces it for views while over maxPinned commits are pinned.
	crowdedPinTime time.Duration
	// pinGrowth is how far a file may grow under a pin, or by its own size if
	// that is more.
	pinGrowth int64
	// scrubBytes is one step of the scrub, and scrubEvery the pause between two.
	scrubBytes int
	scrubEvery time.Duration
	// closeWait is how long Close waits for the disk, and then for readers to
	// release their views.
	closeWait time.Duration
}

var defaultLimits = limits{
	flushEvery:     time.Second,
	flushBytes:     12 << 20,
	overlayBytes:   32 << 20,
	minSaved:       64,
	sweepBytes:     512 << 10,
	sweepLeaves:    1024,
	sweepPause:     10 * time.Second,
	busyRate:       500,
	copyBytes:      4 << 20,
	pinTime:        30 * time.Minute,
	crowdedPinTime: time.Minute,
	pinGrowth:      2 << 30,
	scrubBytes:     scrubStep,
	scrubEvery:     4 * time.Second,
	closeWait:      10 * time.Second,
}

// A Handle is the one way to a replica's state.
type Handle struct {
	opts    Options
	limits  limits
	metrics *metrics
	history history

	view    atomic.Pointer[View] // stored under mu
	checked atomic.Bool          // the same

	// The applier's open batch and its writes.
	batch  *Batch
	writes []write

	mu         sync.Mutex
	room       chan struct{}
	changed    chan struct{} // closed and replaced when a wait may be over
	lastNumber uint64        // of the newest generation that has been given a name
	installs   int           // committed and not yet installed
	staged     map[*Staged]struct{}
	files      map[*file]struct{} // all that are open
	err        error              // why the handle stopped

	sweepWaiters atomic.Int32 // calls of AwaitSwept

	temporaries atomic.Uint64
	closed      atomic.Bool
	abandoned   atomic.Bool     // Close gave up waiting: the directory may be another's by now
	life        context.Context // ends at Close
	end         context.CancelFunc
	workers     sync.WaitGroup
}

// Open opens the newest generation in the directory, or a new blank one, and
// deletes the older ones and what was staged.
func Open(opts Options) (*Handle, error) { return open(opts, defaultLimits) }

func open(opts Options, l limits) (*Handle, error) {
	h := &Handle{
		opts: opts, limits: l, room: alwaysRoom, changed: make(chan struct{}),
		staged: map[*Staged]struct{}{}, files: map[*file]struct{}{},
	}
	var err error
	if h.lastNumber, err = h.findNewest(); err != nil {
		return nil, err
	}
	if err := secureRoot(h.generationPath(h.lastNumber)); err != nil {
		return nil, fmt.Errorf("open %s: %w", h.generationPath(h.lastNumber), err)
	}
	f, first, err := openFile(h.generationPath(h.lastNumber), h.mapSize(), false)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", h.generationPath(h.lastNumber), err)
	}
	h.life, h.end = context.WithCancel(context.Background())
	f.number = h.lastNumber
	h.track(f)
	if err := h.settle(f); err != nil {
		first.release()
		h.end()
		return nil, errors.Join(err, h.closeFile(f))
	}
	h.mu.Lock()
	h.startGeneration(first, noChanges, first.header.Mark)
	h.metrics = newMetrics(opts.Metrics, h)
	h.mu.Unlock()
	if !opts.CheckInBackground {
		if err := h.AwaitChecked(context.Background()); err != nil {
			return nil, errors.Join(err, h.Close())
		}
	}
	return h, nil
}

// Flushed returns the state that a restart would find, or an older one.
func (h *Handle) Flushed() Mark { return h.view.Load().base.header.Mark }

// Size returns the bytes in the live file, and those of them in use.
func (h *Handle) Size() (file, inUse int64) {
	b := h.view.Load().base
	return b.meta.size(), b.inUse
}

// Flush returns once everything published before the call is in the file.
func (h *Handle) Flush(ctx context.Context) error {
	h.mu.Lock()
	v := h.view.Load()
	wanted := v.generation.flushesBegun
	if v.upper != noChanges {
		wanted++
	}
	h.mu.Unlock()
	// An install in the meantime has put a later state on disk.
	return h.await(ctx, func(g *generation) bool {
		return g.lineage != v.generation.lineage || g.flushesDone >= wanted
	})
}

// AwaitSwept returns once the live file, whichever that is by then, holds
// nothing that compaction to floor removes. The floor must have been published.
func (h *Handle) AwaitSwept(ctx context.Context, floor int64) error {
	h.sweepWaiters.Add(1)
	defer h.sweepWaiters.Add(-1)
	return h.await(ctx, func(g *generation) bool { return g.swept >= floor })
}

// await hurries the live generation's flusher until done, called under h.mu,
// holds for that generation.
func (h *Handle) await(ctx context.Context, done func(*generation) bool) error {
	for {
		h.mu.Lock()
		g := h.view.Load().generation
		ok, err, changed := done(g), h.err, h.changed
		h.mu.Unlock()
		if err != nil || ok {
			return err
		}
		g.urgent.Raise()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// wake makes every await look again. The caller holds h.mu.
func (h *Handle) wake() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// stop records why the handle stopped, and reports whether that is news.
func (h *Handle) stop(err error) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return false
	}
	h.err = err
	h.wake()
	return true
}

// fail ends all flushes, checkpoints and swaps. Views stay readable.
func (h *Handle) fail(err error) {
	if h.stop(err) {
		h.opts.Logger.Error("the state file failed", "error", err)
		h.opts.Fail(err)
	}
}

// stopped returns why the handle stopped, or nil.
func (h *Handle) stopped() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err
}

// Close flushes and closes the file. The applier must have stopped. Views that
// are still pinned expire, and Close waits a few seconds for their release.
func (h *Handle) Close() error {
	if h.closed.Swap(true) {
		return nil
	}
	var flushErr error
	if h.stopped() == nil {
		ctx, cancel := context.WithTimeout(context.Background(), h.limits.closeWait)
		flushErr = h.Flush(ctx) // if it fails, the log has the rest
		cancel()
	}
	h.stop(ErrClosed)
	h.dropBatch()
	h.end()

	h.mu.Lock()
	h.publishExpired()
	for f := range h.files {
		f.expirePins()
	}
	for s := range h.staged {
		h.workers.Go(s.Discard)
	}
	h.mu.Unlock()

	closed := make(chan struct{})
	go func() {
		h.workers.Wait()
		close(closed)
	}()
	select {
	case <-closed:
		return flushErr
	case <-time.After(h.limits.closeWait):
		h.abandoned.Store(true)
		return errors.Join(flushErr, errors.New("close the backend: a view is still pinned, or the disk is stalled"))
	}
}
