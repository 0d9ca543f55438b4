package raftlog

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// Segments grow with the log and its load, between these bounds. An idle replica holds one
	// small segment, and 512 MB of log take about 40 descriptors.
	minSegmentBytes = 256 << 10
	maxSegmentBytes = 16 << 20
	// Surplus files are in no hurry. The next waits for surplusRest times as long as the last took, up to retryRest.
	surplusRest = 30
)

// keeper owns the segment files. In the background it prepares the next one, saves
// summaries, and frees the old ones. Batches never wait for it, nor fail when it does.
type keeper struct {
	dir    string
	marks  *marks
	logger *slog.Logger
	wake   wait.Signal
	stop   context.CancelFunc
	worker sync.WaitGroup
	// upgraded is set once the files may hold what the third release cannot read.
	upgraded atomic.Bool
	// purged is the last segment whose file is not to be used again. It changes under mu.
	purged atomic.Uint64
	// freed is the files that can be used again, oldest first. It belongs to the worker.
	freed []freedFile
	// nextDrop is the earliest that another of them is removed.
	nextDrop time.Time

	mu        sync.Mutex
	segments  []*segment // in order, the spare too
	spare     *segment   // ready and unused
	wantAfter uint64     // a spare should follow the segment with this number
	want      order
	writing   uint64 // segments with a lower number get no more batches
	oldest    uint64 // segments with a lower number are not needed
}

type freedFile struct {
	path   string
	number uint64 // of the segment that it was
	since  time.Time
}

// start runs the keeper, and beside it a task that reads its files.
func (k *keeper) start(task func(context.Context)) {
	ctx, stop := context.WithCancel(context.Background())
	k.stop = stop
	k.worker.Go(func() { k.run(ctx) })
	k.worker.Go(func() { task(ctx) })
}

// close stops the work and closes its files.
func (k *keeper) close() error {
	if k.stop != nil {
		k.stop()
	}
	k.worker.Wait()
	errs := []error{k.marks.file.Close()}
	for _, s := range k.segments {
		errs = append(errs, s.file.Close())
	}
	return errors.Join(errs...)
}

// wantSpare asks for a segment to follow s.
func (k *keeper) wantSpare(s *segment, want order) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.wantAfter, k.want = s.number, want
	k.wake.Raise()
}

// sealBefore says that s has a durable batch, and hands over the summaries of the segments before it.
func (k *keeper) sealBefore(s *segment) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.writing < s.number {
		k.writing = s.number
		k.wake.Raise()
	}
}

// takeSpare returns the next segment, or nil if it is not ready.
func (k *keeper) takeSpare() *segment {
	k.mu.Lock()
	defer k.mu.Unlock()
	spare := k.spare
	k.spare = nil
	return spare
}

// freeBefore lets the segments before s be removed.
func (k *keeper) freeBefore(s *segment) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.oldest < s.number {
		k.oldest = s.number
		k.wake.Raise()
	}
}

// all returns the segments that exist now.
func (k *keeper) all() []*segment {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.segments)
}

func (k *keeper) run(ctx context.Context) {
	for {
		var surplus <-chan time.Time
		if len(k.freed) > 1 {
			surplus = time.After(k.untilSurplus())
		}
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		case <-surplus:
		}
		err := errors.Join(k.free(ctx), k.dropPurged(), k.prepare(ctx), k.summarize(), k.dropSurplus())
		if err != nil && ctx.Err() == nil {
			k.logger.Warn("log upkeep failed and will be tried again", "error", err)
			if wait.Sleep(ctx, retryRest) {
				k.wake.Raise()
			}
		}
	}
}

// free gives up the segments that are not needed. The directory is not synced:
// the mark tells a restart to ignore any that come back.
func (k *keeper) free(ctx context.Context) error {
	k.mu.Lock()
	oldest, wanted := k.oldest, k.want.bytes
	k.mu.Unlock()
	segments := k.all()
	if segments[0].number >= oldest {
		return nil
	}
	if err := k.marks.keepFrom(oldest); err != nil {
		return err
	}
	for _, s := range segments[:oldest-segments[0].number] {
		if err := removeIfThere(stepTrimRemove, s.pathWith(summarySuffix)); err != nil {
			return err
		}
		size, _ := s.file.Size() // without one, it is removed
		var (
			pause time.Duration
			err   error
		)
		if k.upgraded.Load() && !k.purges(s.number) && size >= max(wanted, minSegmentBytes)/2 && size <= 2*maxSegmentBytes {
			err = k.keepForReuse(s)
		} else {
			pause, err = freeRest, removeIfThere(stepTrimRemove, s.path)
		}
		if err != nil {
			return err
		}
		k.mu.Lock()
		k.segments = k.segments[1:]
		k.mu.Unlock()
		if err := errors.Join(s.file.Close(), rest(ctx, pause)); err != nil {
			return err
		}
	}
	return nil
}

func (k *keeper) keepForReuse(s *segment) error {
	path := s.pathWith(freedSuffix)
	err := vfs.Rename(stepTrimKeep, s.path, path)
	if err == nil {
		k.freed = append(k.freed, freedFile{path, s.number, time.Now()})
	} else if errors.Is(err, fs.ErrNotExist) { // an earlier try failed after it took effect
		return removeIfThere(stepTrimRemove, path)
	}
	return err
}

// untilSurplus returns how long the oldest freed file has left.
func (k *keeper) untilSurplus() time.Duration {
	return max(reuseWithin-time.Since(k.freed[0].since), time.Until(k.nextDrop))
}

// dropSurplus removes one freed file that the load has had no use for.
func (k *keeper) dropSurplus() error {
	if len(k.freed) <= 1 || k.untilSurplus() > 0 {
		return nil
	}
	began := time.Now()
	if err := removeIfThere(stepTrimRemove, k.freed[0].path); err != nil {
		return err
	}
	k.freed, k.nextDrop = k.freed[1:], time.Now().Add(min(max(surplusRest*time.Since(began), freeRest), retryRest))
	return nil
}

// summarize saves the summaries of the segments that are complete.
func (k *keeper) summarize() error {
	k.mu.Lock()
	writing := k.writing
	k.mu.Unlock()
	for _, s := range k.all() {
		if s.number >= writing || !k.upgraded.Load() {
			break
		}
		if err := s.saveSummary(); err != nil {
			return err
		}
	}
	return nil
}

// prepare makes the spare, if one is wanted.
func (k *keeper) prepare(ctx context.Context) error {
	k.mu.Lock()
	newest, after, want := k.segments[len(k.segments)-1].number, k.wantAfter, k.want
	k.mu.Unlock()
	if newest != after {
		return nil
	}
	var (
		spare *segment
		err   error
	)
	if last := len(k.freed) - 1; last >= 0 && !k.purges(k.freed[last].number) {
		spare, err = reuseSegment(k.freed[last].path, newest+1)
		k.freed = k.freed[:last]
	} else {
		spare, err = createSegment(ctx, k.dir, newest+1, want)
	}
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.segments, k.spare = append(k.segments, spare), spare
	return nil
}

func removeIfThere(step vfs.Step, path string) error {
	if err := vfs.Remove(step, path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func rest(ctx context.Context, d time.Duration) error {
	wait.Sleep(ctx, d)
	return ctx.Err()
}
