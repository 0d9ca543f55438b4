package backend

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// ErrClosed is returned by calls that Close overtook.
var ErrClosed = errors.New("the backend is closed")

// Options configure a Handle.
type Options struct {
	// Dir holds the state files. It is created if missing.
	Dir string
	// Quota is the most bytes in use that the caller will allow. The backend only reports it.
	Quota int64
	// Sweep takes one small step of compaction on a file, and reports whether
	// more remain. Each file's flusher calls it, so two calls may overlap.
	Sweep func(*Sweep) (more bool, err error)
	// MayUpgrade reports whether a file that holds this state may take the newest format,
	// which earlier releases cannot read. If it is nil, each file keeps the format that it has.
	MayUpgrade func(Reader) (bool, error)
	// Convert copies the state in a file of format 2 to a new file.
	Convert func(*Conversion) error
	// PretendHeavy is for tests. The file then does under any load what it does under a heavy
	// one on a busy disk: it has brief records and short manifests, and it lags.
	PretendHeavy bool
	// Fail is told, once, of damage or a failed commit or read. It may be called on
	// any goroutine, and must neither block nor call the Handle.
	Fail    func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// limits are fixed, except in tests.
type limits struct {
	// flushEvery is how long a change may wait for a flush, in a small file; see flushPeriod.
	flushEvery time.Duration
	// flushBytes of changes are flushed without waiting.
	flushBytes int
	// overlayBytes of waiting changes stop the applier. As many again may be in
	// the flush that it waits for.
	overlayBytes int
	// flushGrowth is the most that a heavy load adds to flushBytes, given the memory; see growth.
	flushGrowth int64
	// lagBytes is the most that is written between two commits of a file that lags. A restart replays about as much log.
	lagBytes int64
	// diskWait is the longest that a flush waits for its backlog, before it ends as a draft.
	diskWait time.Duration
	// sweepBytes bounds the removals of compaction in one flush.
	sweepBytes int
	// pinTime is how long a superseded commit stays readable: enough to send
	// 8 GB at 5 MB/s.
	pinTime time.Duration
	// crowdedPinTime replaces it for the views that take old commits over pinnedMemory.
	crowdedPinTime time.Duration
	pinnedMemory   int64
	// pinnedBytes is how much of a file all old pins may hold, or its own length if
	// that is more.
	pinnedBytes int64
	// scrubBytes is one step of the scrub, and scrubEvery the pause between two.
	scrubBytes int64
	scrubEvery time.Duration
	// closeWait is how long Close waits for the disk, and then for readers to
	// release their views.
	closeWait time.Duration
	// freeBytes tells the cleaner how much room the disk has.
	freeBytes func(dir string) int64
	// openEngine lets a test stand between the engine and the disk.
	openEngine startEngine
}

var defaultLimits = limits{
	flushEvery:     time.Second,
	flushBytes:     20 << 20,
	overlayBytes:   40 << 20,
	flushGrowth:    44 << 20,
	diskWait:       time.Second,
	lagBytes:       4 << 30,
	sweepBytes:     16 << 20,
	pinTime:        30 * time.Minute,
	crowdedPinTime: time.Minute,
	pinnedMemory:   128 << 20,
	pinnedBytes:    2 << 30,
	scrubBytes:     scrubStep,
	scrubEvery:     4 * time.Second,
	closeWait:      10 * time.Second,
	freeBytes:      vfs.Free,
	openEngine:     btree.Open,
}

// restingCacheSize holds the extents' tables and the trees' branches of a file of 8 GB, and its busiest leaves.
func restingCacheSize() int64 { return memory.Budget(64 << 20) }

// cacheSize is what the cache grows to while the load keeps using it: all the leaves of about four million keys.
func cacheSize() int64 { return restingCacheSize() + memory.Spare(320<<20) }

// A Handle is the one way to a replica's state.
type Handle struct {
	opts    Options
	limits  limits
	metrics *metrics
	history history
	cache   *btree.Cache

	view atomic.Pointer[View] // stored under mu

	// The applier's open batch, and what it has read of Settings.
	batch    *Batch
	settings settingsMemo
	// lastCounts are those of the overlay that the applier published last.
	lastCounts changeCounts

	mu          sync.Mutex
	room        chan struct{}
	changed     chan struct{} // closed and replaced when a wait may be over
	lastNumber  uint64        // of the newest generation that has been given a name
	staged      map[*Staged]struct{}
	files       map[*file]struct{}         // all that are open
	inspections map[chan struct{}]struct{} // each is closed as it ends
	err         error                      // why the handle stopped

	temporaries atomic.Uint64
	lastRetired atomic.Uint64 // the number of that file
	closed      atomic.Bool
	abandoned   atomic.Bool     // Close gave up waiting: the directory may be another's by now
	life        context.Context // ends at Close
	end         context.CancelFunc
	workers     sync.WaitGroup
}

// Open opens the newest generation in the directory, or a new blank one, and
// deletes the older ones and what was staged. It converts a file of format 2,
// which takes as long as copying it.
func Open(opts Options) (*Handle, error) { return open(opts, defaultLimits) }

func open(opts Options, l limits) (*Handle, error) {
	h := &Handle{
		opts: opts, limits: l, cache: btree.NewCache(cacheSize()), room: alwaysRoom, changed: make(chan struct{}),
		staged: map[*Staged]struct{}{}, files: map[*file]struct{}{}, inspections: map[chan struct{}]struct{}{},
	}
	h.life, h.end = context.WithCancel(context.Background())
	first, err := h.openNewest()
	if err != nil {
		h.end()
		return nil, err
	}
	first.file.device.warming.Store(true)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.startGeneration(first)
	h.metrics = newMetrics(opts.Metrics, h)
	return h, nil
}

// Flushed returns the state that a restart would find, or an older one.
func (h *Handle) Flushed() Mark { return h.view.Load().base.durable }

// Size returns the bytes in the live file, and those of them in use.
func (h *Handle) Size() (file, inUse int64) {
	usage := h.view.Load().base.usage
	return usage.File, usage.Live
}

// A Part is one reason for which bytes are written to the file.
type Part = btree.Part

// Usage returns how the live file's bytes were spent at its last commit.
func (h *Handle) Usage() btree.Usage { return h.view.Load().base.usage }

// Unflushed returns about the bytes of the published changes that Size does not count yet.
func (h *Handle) Unflushed() int64 { return h.view.Load().overlayBytes() }

// Flush returns once everything published before the call is durable in the file.
// It ends any lag, which may hold up the applier.
func (h *Handle) Flush(ctx context.Context) error {
	h.mu.Lock()
	asked, wanted := h.nextFlushLocked()
	asked.flushesAwaited = max(asked.flushesAwaited, wanted)
	h.mu.Unlock()
	// An install in the meantime has put a later state on disk.
	return h.await(ctx, func(g *generation) bool { return g != asked || g.flushesCommitted >= wanted })
}

// Store is Flush for a caller that only reads or measures the file, for which a draft will do.
func (h *Handle) Store(ctx context.Context) error {
	h.mu.Lock()
	asked, wanted := h.nextFlushLocked()
	h.mu.Unlock()
	return h.await(ctx, func(g *generation) bool { return g != asked || g.flushesDone >= wanted })
}

// nextFlushLocked returns the first flush that has all that is published.
func (h *Handle) nextFlushLocked() (_ *generation, number uint64) {
	v := h.view.Load()
	if v.upper != noChanges {
		return v.generation, v.generation.flushesBegun + 1
	}
	return v.generation, v.generation.flushesBegun
}

// FlushSoon starts a flush without waiting, unless one that has this index has begun. It does not end a lag.
func (h *Handle) FlushSoon(index uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if v := h.view.Load(); v.upper != noChanges && v.generation.frozenIndex < index {
		v.generation.urgent.Raise()
	}
}

// AwaitSwept returns once the live file, whichever that is by then, counts as dead
// all that compaction to floor removes. The floor must have been published.
func (h *Handle) AwaitSwept(ctx context.Context, floor int64) error {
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
		h.opts.Logger.Error("the storage file failed", "error", err)
		h.opts.Fail(err)
	}
}

// stopped returns why the handle stopped, or nil.
func (h *Handle) stopped() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err
}

// slowDiskRate, in bytes a second, is how fast Close expects a backlog to go.
const slowDiskRate = 50 << 20

// Close flushes and closes the file. The applier must have stopped. Views that
// are still pinned expire, and Close waits a few seconds for their release.
func (h *Handle) Close() error {
	if h.closed.Swap(true) {
		return nil
	}
	var flushErr error
	if h.stopped() == nil {
		unsent, _ := h.view.Load().generation.file.device.backlog.size()
		sending := time.Duration(unsent/slowDiskRate) * time.Second
		ctx, cancel := context.WithTimeout(context.Background(), h.limits.closeWait+sending)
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
