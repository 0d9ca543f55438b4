package raftlog

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// A small sync that changes no file metadata takes half the time, so a new file is filled
	// with zeros first: fillBytes to a sync, with a rest after each, out of the way of batches.
	fillBytes = 1 << 20
	// From busyRate bytes a second, the filling could not keep up, and would take the disk from the batches.
	busyRate = 20 << 20

	spareName = "next.tmp"
)

// zeros is small because the page cache makes folios the size of a write, and
// each later sync pays for the whole folio that it touches.
var zeros [32 << 10]byte

// order says what a new segment should be like.
type order struct {
	bytes    int64
	unfilled bool
}

// orderAfter returns the order that follows a segment of one size, in a log that holds so many bytes and is written at this rate.
func orderAfter(size, held int64, rate float64) order {
	bytes := min(2*size, max(held/2, int64(min(rate*leastLife.Seconds(), maxSegmentBytes))))
	return order{bytes: min(max(bytes, minSegmentBytes), maxSegmentBytes) &^ (pageSize - 1), unfilled: rate >= busyRate}
}

// createSegment durably makes an empty segment in a new file.
func createSegment(ctx context.Context, dir string, number uint64, want order) (*segment, error) {
	tmp := filepath.Join(dir, spareName)
	if err := removeIfThere(stepSegmentDiscard, tmp); err != nil {
		return nil, err
	}
	file, err := vfs.Create(stepSegmentCreate, tmp)
	if err != nil {
		return nil, err
	}
	s := &segment{file: file, number: number, size: want.bytes}
	if !want.unfilled {
		err = s.fill(ctx)
	}
	return s.finish(tmp, err)
}

// reuseSegment durably makes an empty segment of a freed file. A new salt voids the frames in it.
func reuseSegment(path string, number uint64) (*segment, error) {
	file, err := vfs.Open(path)
	if err != nil {
		return nil, errors.Join(err, removeIfThere(stepSegmentDiscard, path))
	}
	s := &segment{file: file, number: number, reused: true}
	s.size, err = file.Size()
	return s.finish(path, err)
}

// finish gives the file at a path its header, and only then its name. After any error, an earlier one too, it discards the file.
func (s *segment) finish(path string, err error) (*segment, error) {
	dir := filepath.Dir(path)
	s.path, s.salt = segmentPath(dir, s.number), rand.Uint32()
	if err == nil {
		err = s.writeHeader()
	}
	if err == nil {
		err = s.file.Sync(stepSegmentSync)
	}
	if err == nil {
		err = vfs.Rename(stepSegmentRename, path, s.path)
	}
	if err == nil {
		s.file.Renamed(s.path)
		err = vfs.SyncDir(stepSegmentSyncDir, dir)
	}
	if err != nil {
		// A segment that has its name already is replaced by the next attempt.
		return nil, errors.Join(err, removeIfThere(stepSegmentDiscard, path), s.file.Close())
	}
	return s, nil
}

// fill writes the zeros.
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
	return nil
}
