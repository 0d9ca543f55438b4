package raftlog

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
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

	// A sync that changes no file metadata takes half the time, so segments are
	// filled with zeros first: fillBytes to a sync, with a rest after each. That
	// keeps the extra writing under 40 MB/s, and out of the way of batches.
	fillBytes = 1 << 20
	fillRest  = 25 * time.Millisecond

	// freeRest spreads out removals, whose discards delay other syncs.
	freeRest = 10 * time.Millisecond

	// retryRest is the wait after a failure, such as a full disk.
	retryRest = time.Second

	spareName = "next.tmp"
)

// zeros is small because the page cache makes folios the size of a write, and
// each later sync pays for the whole folio that it touches.
var zeros [32 << 10]byte

// keeper owns the segment files. It prepares the next one and removes the old
// ones in the background. Batches never wait for it, nor fail when it does.
type keeper struct {
	dir    string
	marks  *marks
	logger *slog.Logger
	wake   wait.Signal
	stop   context.CancelFunc
	worker sync.WaitGroup

	mu        sync.Mutex
	segments  []*segment // in order, the spare too
	spare     *segment   // ready and unused
	wantAfter uint64     // a spare should follow the segment with this number
	wantBytes int64
	oldest    uint64 // segments with a lower number are not needed
}

func (k *keeper) start() {
	ctx, stop := context.WithCancel(context.Background())
	k.stop = stop
	k.worker.Go(func() { k.run(ctx) })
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

// wantSpare asks for a segment to follow s. Asking again changes nothing.
func (k *keeper) wantSpare(s *segment, bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.wantAfter < s.number {
		k.wantAfter, k.wantBytes = s.number, min(max(bytes, minSegmentBytes), maxSegmentBytes)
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
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		}
		if err := errors.Join(k.free(ctx), k.prepare(ctx)); err != nil && ctx.Err() == nil {
			k.logger.Warn("log upkeep failed and will be tried again", "error", err)
			if wait.Sleep(ctx, retryRest) {
				k.wake.Raise()
			}
		}
	}
}

// free removes the segments that are not needed. The directory is not synced:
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
		if err := removeIfThere(stepTrimRemove, s.path); err != nil {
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

// prepare makes the spare, if one is wanted.
func (k *keeper) prepare(ctx context.Context) error {
	k.mu.Lock()
	newest, after, bytes := k.segments[len(k.segments)-1].number, k.wantAfter, k.wantBytes
	k.mu.Unlock()
	if newest != after {
		return nil
	}
	spare, err := createSegment(ctx, k.dir, newest+1, bytes)
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.segments, k.spare = append(k.segments, spare), spare
	return nil
}

// createSegment durably makes an empty segment, which takes its name only when
// it is complete.
func createSegment(ctx context.Context, dir string, number uint64, size int64) (*segment, error) {
	tmp := filepath.Join(dir, spareName)
	if err := removeIfThere(stepSegmentDiscard, tmp); err != nil {
		return nil, err
	}
	file, err := vfs.Create(stepSegmentCreate, tmp)
	if err != nil {
		return nil, err
	}
	s := &segment{file: file, path: segmentPath(dir, number), number: number, salt: rand.Uint32(), size: size}
	err = s.fill(ctx)
	if err == nil {
		err = vfs.Rename(stepSegmentRename, tmp, s.path)
	}
	if err == nil {
		file.Renamed(s.path)
		err = vfs.SyncDir(stepSegmentSyncDir, dir)
	}
	if err != nil {
		// A segment that has its name already is replaced by the next attempt.
		return nil, errors.Join(err, removeIfThere(stepSegmentDiscard, tmp), file.Close())
	}
	return s, nil
}

// fill writes and syncs the header and the zeros after it.
func (s *segment) fill(ctx context.Context) error {
	for at := int64(0); at < s.size; at += int64(len(zeros)) {
		if at > 0 && at%fillBytes == 0 {
			if err := errors.Join(s.file.Sync(stepSegmentSync), rest(ctx, fillRest)); err != nil {
				return err
			}
		}
		if err := s.file.WriteAt(stepSegmentFill, zeros[:min(int64(len(zeros)), s.size-at)], at); err != nil {
			return err
		}
	}
	if err := s.writeHeader(); err != nil {
		return err
	}
	return s.file.Sync(stepSegmentSync)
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
