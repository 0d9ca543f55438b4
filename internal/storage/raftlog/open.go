package raftlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// Options configure a [Log].
type Options struct {
	Dir string

	// AllowCopy opens a log that would fail with [ErrCopied]. A replica must
	// not vote with such a log.
	AllowCopy bool

	// CheckAll has Open read the old segments too, so that it finds any damage.
	CheckAll bool

	// Fail, if set, is told of damage that any reader meets. A start does not read
	// old segments, so nothing else may ever find it.
	Fail func(error)

	Logger  *slog.Logger
	Metrics prometheus.Registerer

	fullBytes int64 // replaces maxSegmentBytes in tests
}

// Open opens the log in a directory, or creates an empty one. It checks the
// newest batches and drops a torn last one. It fails with [vfs.ErrDamaged] if
// anything that was synced is missing, or is among those and wrong, and then
// changes no segment. Older batches are checked when they are read.
func Open(opts Options) (*Log, error) {
	dir := filepath.Clean(opts.Dir)
	if err := vfs.Mkdir(stepMkdir, dir); err != nil {
		return nil, err
	}
	marks, err := openMarks(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{
		logger: opts.Logger,
		fail:   opts.Fail,
		marks:  marks,
		keeper: &keeper{
			dir: dir, fullBytes: cmp.Or(opts.fullBytes, maxSegmentBytes),
			marks: marks, logger: opts.Logger, wake: wait.NewSignal(),
		},
		terms: terms{{}},
	}
	if err := l.load(dir, &opts); err != nil {
		return nil, errors.Join(fmt.Errorf("open log: %w", err), l.keeper.close(), marks.file.Close())
	}
	l.metrics = newMetrics(opts.Metrics)
	l.keeper.finishBefore(l.newest)
	l.keeper.start()
	return l, nil
}

// checkedSegments of the full size, and one more, are read at a start. Those are
// the spare, the segment that a power cut can tear, and what must soon be applied.
const checkedSegments = 2

func (l *Log) load(dir string, opts *Options) error {
	synced, err := l.marks.get(markSynced)
	if err != nil {
		return err
	}
	leftovers, err := l.openSegments(dir, opts.AllowCopy, synced)
	if err != nil {
		return err
	}
	r, checked := replay{log: l}, checkedSegments*l.keeper.fullBytes
	if opts.CheckAll {
		checked = math.MaxInt64
	}
	if err := r.run(l.keeper.segments, synced, checked); err != nil {
		return err
	}
	if err := l.removeLeftovers(dir, leftovers); err != nil {
		return err
	}
	w := &l.writer
	if w.batch > synced {
		if err := w.secure(r.lastStart); err != nil {
			return err
		}
	}
	if w.dirtyTail {
		l.logger.Info("dropping a log batch that was never synced", "segment", w.segment.path, "offset", w.segment.fileOffset(w.end))
		return w.cut()
	}
	return nil
}

func segmentPaths(dir string) ([]string, error) { return numberedPaths(dir, segmentSuffix) }

func numberedPaths(dir, suffix string) ([]string, error) {
	names, err := vfs.ReadDir(dir)
	var paths []string
	for _, name := range names {
		if isNumbered(name.Name(), suffix) { // any other file is not ours
			paths = append(paths, filepath.Join(dir, name.Name()))
		}
	}
	return paths, err
}

// openSegments gives the keeper an unbroken row of one or more segments. It
// returns the paths of those that had been freed.
func (l *Log) openSegments(dir string, allowCopy bool, synced uint64) (freed []string, err error) {
	next, err := l.marks.get(markOldest)
	if err != nil {
		return nil, err
	}
	paths, err := segmentPaths(dir)
	if err != nil {
		return nil, err
	}
	k := l.keeper
	for _, path := range paths {
		if len(k.segments) == 0 && path < segmentPath(dir, next) {
			freed = append(freed, path)
			continue
		}
		s, err := openSegment(path, allowCopy)
		if err != nil {
			return nil, err
		}
		k.segments = append(k.segments, s)
		if next != 0 && s.number != next {
			return nil, fmt.Errorf("%s is missing: %w", segmentPath(dir, next), vfs.ErrDamaged)
		}
		next = s.number + 1
	}
	if len(k.segments) > 0 {
		return freed, nil
	}
	if synced > 0 || next > 1 {
		return nil, fmt.Errorf("%s has lost its segments: %w", dir, vfs.ErrDamaged)
	}
	first, err := k.create(context.Background(), 1, minSegmentBytes)
	if err != nil {
		return nil, err
	}
	k.segments = []*segment{first}
	return freed, nil
}

// removeLeftovers removes the freed segments at paths, the segments that hold no
// batch, and the files that belong to no finished segment.
func (l *Log) removeLeftovers(dir string, paths []string) error {
	k := l.keeper
	if len(paths) > 0 { // the run that freed them may have died before it synced the mark
		if err := l.marks.keepFrom(k.segments[0].number); err != nil {
			return err
		}
	}
	paths = append(paths, filepath.Join(dir, spareName))
	for last := len(k.segments) - 1; k.segments[last] != l.writer.segment; last-- {
		unused := k.segments[last]
		k.segments, paths = k.segments[:last], append(paths, unused.path)
		if err := unused.file.Close(); err != nil {
			return err
		}
	}
	free, err := numberedPaths(dir, freeSuffix)
	summaries, summariesErr := numberedPaths(dir, summarySuffix)
	if err := errors.Join(err, summariesErr); err != nil {
		return err
	}
	summaries = slices.DeleteFunc(summaries, func(path string) bool {
		return k.segments[0].pathWith(summarySuffix) <= path && path < l.writer.segment.pathWith(summarySuffix)
	})
	for _, path := range slices.Concat(paths, free, summaries) {
		if err := removeIfThere(stepOpenRemove, path); err != nil {
			return err
		}
	}
	return vfs.SyncDir(stepOpenSyncDir, dir)
}

// secure makes the last batch, which starts at the given offset, durable. It
// may be in the page cache alone, and after a failed fsync it is marked clean
// there, so it is written again before the sync.
func (w *writer) secure(start int64) error {
	data, err := w.segment.read(nil, start, w.end-start)
	if err != nil {
		return err
	}
	if _, err := w.segment.write(stepOpenRewrite, nil, data, start); err != nil {
		return err
	}
	return w.segment.file.Sync(stepOpenSync)
}
