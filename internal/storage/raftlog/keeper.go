package raftlog

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// Segments double in size between these bounds. An idle replica holds one
	// small segment, and 512 MB of log take about 40 descriptors.
	minSegmentBytes = 256 << 10
	maxSegmentBytes = 16 << 20

	// maxReusable files of the full size wait to become segments again.
	maxReusable = 3
	freeSuffix  = ".free"

	// freeRest spreads out removals, whose discards delay other syncs.
	freeRest = 10 * time.Millisecond

	// retryRest is the wait after a failure, such as a full disk.
	retryRest = time.Second
)

// keeper owns the segment files. It prepares the next one, summarises the finished
// ones and frees the old ones in the background. Batches never wait for it, nor fail when it does.
type keeper struct {
	dir       string
	fullBytes int64 // the size at which segments stop doubling
	marks     *marks
	logger    *slog.Logger
	wake      wait.Signal
	stop      context.CancelFunc
	worker    sync.WaitGroup

	reusable []string // paths; the worker's own

	mu        sync.Mutex
	segments  []*segment // in order, the spare too
	spare     *segment   // ready and unused
	wantAfter uint64     // a spare should follow the segment with this number
	wantBytes int64
	oldest    uint64 // segments with a lower number are not needed
	newest    uint64 // segments with a lower number are finished
}

func (k *keeper) start() {
	ctx, stop := context.WithCancel(context.Background())
	k.stop = stop
	k.worker.Go(func() { k.run(ctx) })
}

// close stops the work and closes every segment.
func (k *keeper) close() error {
	if k.stop != nil {
		k.stop()
	}
	k.worker.Wait()
	var errs []error
	for _, s := range k.segments {
		errs = append(errs, s.file.Close())
	}
	return errors.Join(errs...)
}

// wantSpare asks for a segment to follow s. Asking again changes nothing.
func (k *keeper) wantSpare(s *segment, bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.wantAfter < s.number {
		k.wantAfter, k.wantBytes = s.number, min(max(bytes, minSegmentBytes), k.fullBytes)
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

// finishBefore says that s has a durable batch, so the segments before it get no more.
func (k *keeper) finishBefore(s *segment) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.newest = s.number
	k.wake.Raise()
}

// all returns the segments that exist now.
func (k *keeper) all() []*segment {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.segments)
}

func (k *keeper) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		}
		if err := errors.Join(k.free(ctx), k.prepare(ctx), k.saveSummaries(ctx)); err != nil && ctx.Err() == nil {
			k.logger.Warn("log upkeep failed and will be tried again", "error", err)
			if wait.Sleep(ctx, retryRest) {
				k.wake.Raise()
			}
		}
	}
}

// free lets go of the segments that are not needed. The directory is not synced:
// the mark tells a restart to ignore any that come back.
func (k *keeper) free(ctx context.Context) error {
	k.mu.Lock()
	oldest := k.oldest
	k.mu.Unlock()
	segments := k.all()
	if segments[0].number >= oldest {
		return nil
	}
	if err := k.marks.keepFrom(oldest); err != nil {
		return err
	}
	for _, s := range segments[:oldest-segments[0].number] {
		if err := k.dispose(s); err != nil {
			return err
		}
		k.mu.Lock()
		k.segments = k.segments[1:]
		k.mu.Unlock()
		if err := errors.Join(s.file.Close(), rest(ctx, freeRest)); err != nil {
			return err
		}
	}
	return nil
}

// dispose removes a segment's files, or keeps its own for a later segment.
func (k *keeper) dispose(s *segment) error {
	if err := removeIfThere(stepTrimRemove, s.pathWith(summarySuffix)); err != nil {
		return err
	}
	size, err := s.file.Size()
	if err == nil && s.stampSize != 0 && k.fullBytes <= size && size <= 2*k.fullBytes && len(k.reusable) < maxReusable {
		// If a rename that fails has taken effect, the next start removes it.
		if path := s.pathWith(freeSuffix); vfs.Rename(stepTrimKeep, s.path, path) == nil {
			k.reusable = append(k.reusable, path)
			return nil
		}
	}
	return removeIfThere(stepTrimRemove, s.path)
}

func (k *keeper) saveSummaries(ctx context.Context) error {
	k.mu.Lock()
	newest := k.newest
	k.mu.Unlock()
	for _, s := range k.all() {
		if s.number < newest && len(s.summary.frames) > 0 && ctx.Err() == nil {
			if err := s.saveSummary(); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepare makes the spare, if one is wanted.
func (k *keeper) prepare(ctx context.Context) error {
	k.mu.Lock()
	newest, after, bytes := k.segments[len(k.segments)-1].number, k.wantAfter, k.wantBytes
	k.mu.Unlock()
	if newest != after {
		return nil
	}
	spare, err := k.create(ctx, newest+1, bytes)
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
