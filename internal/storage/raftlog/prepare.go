package raftlog

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// A sync that changes no file metadata takes half the time, so new files are
	// filled with zeros first: fillBytes to a sync, with a rest after each. That
	// keeps the extra writing under 40 MB/s, and out of the way of batches.
	fillBytes = 1 << 20
	fillRest  = 25 * time.Millisecond

	spareName = "next.tmp"
)

// zeros is small because the page cache makes folios the size of a write, and
// each later sync pays for the whole folio that it touches.
var zeros [32 << 10]byte

// create durably makes an empty segment, which takes its name only once its header
// is synced. It uses a freed segment's file if there is one, or else a new one of this size.
func (k *keeper) create(ctx context.Context, number uint64, size int64) (*segment, error) {
	path, file, err := k.takeFile()
	if err != nil {
		return nil, err
	}
	s := &segment{file: file, path: segmentPath(k.dir, number), number: number, salt: rand.Uint32(), stampSize: stampSize}
	err = s.format(ctx, size)
	if err == nil {
		err = vfs.Rename(stepSegmentRename, path, s.path)
	}
	if err == nil {
		err = vfs.SyncDir(stepSegmentSyncDir, k.dir)
	}
	if err != nil {
		// A segment that has its name already is replaced by the next attempt.
		return nil, errors.Join(err, removeIfThere(stepSegmentDiscard, path), file.Close())
	}
	return s, nil
}

// takeFile opens the file that was freed last, or makes an empty one. If somebody
// has made a hard link to the freed file, they keep its contents.
func (k *keeper) takeFile() (path string, file *vfs.File, err error) {
	if last := len(k.reusable) - 1; last >= 0 {
		path, k.reusable = k.reusable[last], k.reusable[:last]
		if file, err = openUnshared(path); file != nil {
			return path, file, nil
		}
		if err = errors.Join(err, removeIfThere(stepSegmentDiscard, path)); err != nil {
			return "", nil, err
		}
	}
	path = filepath.Join(k.dir, spareName)
	if err = removeIfThere(stepSegmentDiscard, path); err == nil {
		file, err = vfs.Create(stepSegmentCreate, path)
	}
	return path, file, err
}

// openUnshared returns no file if it has another name.
func openUnshared(path string) (*vfs.File, error) {
	file, err := vfs.Open(path)
	if err != nil {
		return nil, err
	}
	if shared, err := file.Shared(); err != nil || shared {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// format writes and syncs the header. An empty file first gets size bytes of zeros.
func (s *segment) format(ctx context.Context, size int64) error {
	fileSize, err := s.file.Size()
	if err == nil && fileSize == 0 {
		fileSize, err = size, s.fill(ctx, size)
	}
	if err == nil {
		err = s.writeHeader()
	}
	if err != nil {
		return err
	}
	s.setSize(fileSize)
	return s.file.Sync(stepSegmentSync)
}

func (s *segment) fill(ctx context.Context, size int64) error {
	for at := int64(0); at < size; at += int64(len(zeros)) {
		if at > 0 && at%fillBytes == 0 {
			if err := errors.Join(s.file.Sync(stepSegmentSync), rest(ctx, fillRest)); err != nil {
				return err
			}
		}
		if err := s.file.WriteAt(stepSegmentFill, zeros[:min(int64(len(zeros)), size-at)], at); err != nil {
			return err
		}
	}
	return nil
}
