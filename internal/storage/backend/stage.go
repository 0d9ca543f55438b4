package backend

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// stagePiece bounds one write. Larger ones make the kernel cache the file in
	// larger units, each of which a later flush of one page would dirty whole.
	stagePiece = 64 << 10
	// writeBackStep is how much is sent to the disk at once. At most two steps
	// are ever ahead of a sync of a log.
	writeBackStep = 2 << 20
)

// Staging is a snapshot file that is being received. It ends with Finish or
// Discard, before the Handle is closed.
type Staging struct {
	handle *Handle
	path   string
	file   *vfs.File // nil once ended
	size   int64
	began  time.Time

	offset  int64  // of the next byte
	unsent  int64  // bytes written since the last write-back began
	sending extent // the write-back in progress
	pacer   pacer
}

// Stage begins to receive a file of the given size. If the disk has no room for
// it, the error matches syscall.ENOSPC. No error in staging harms the live file.
func (h *Handle) Stage(size int64) (*Staging, error) {
	if err := h.stopped(); err != nil {
		return nil, err
	}
	if size <= 0 {
		return nil, damaged("a snapshot of %d bytes", size).error
	}
	if err := h.checkRoom(size); err != nil {
		return nil, err
	}
	s := &Staging{handle: h, path: h.temporaryPath(), size: size, began: time.Now(), pacer: pacer{size: size}}
	var err error
	if s.file, err = vfs.Create(stepStageCreate, s.path); err != nil {
		h.remove(s.path)
		return nil, err
	}
	return s, nil
}

// Write appends to the file. It goes a little slower than the disk could.
func (s *Staging) Write(p []byte) (written int, err error) {
	if int64(len(p)) > s.size-s.offset {
		return 0, damaged("the snapshot is longer than the %d bytes announced", s.size).error
	}
	for written < len(p) {
		piece := p[written:min(len(p), written+stagePiece)]
		if err := s.file.WriteAt(stepStageWrite, piece, s.offset); err != nil {
			return written, err
		}
		written += len(piece)
		s.offset += int64(len(piece))
		if s.unsent += int64(len(piece)); s.unsent >= writeBackStep {
			began := time.Since(s.began)
			if err := vfs.Do(stepStageWriteBack, s.writeBack); err != nil {
				return written, err
			}
			time.Sleep(s.pacer.pause(began, time.Since(s.began)))
		}
	}
	return written, nil
}

// Skip leaves n bytes of zeros, for pages that are free.
func (s *Staging) Skip(n int64) error {
	if n < 0 || n > s.size-s.offset {
		return damaged("the snapshot is longer than the %d bytes announced", s.size).error
	}
	s.offset += n
	return nil
}

// writeBack starts the new bytes on their way, and waits for the ones before.
func (s *Staging) writeBack() error {
	fd, before := s.file.Fd(), s.sending
	start := before.Offset + before.Size
	s.sending, s.unsent = extent{start, s.offset - start}, 0
	err := vfs.StartWriteBack(fd, s.sending.Offset, s.sending.Size)
	if err == nil && before.Size > 0 {
		err = vfs.AwaitWriteBack(fd, before.Offset, before.Size)
	}
	return err
}

// Finish syncs the file, opens it and verifies every page and entry, which
// also leaves it warm. On an error the file is discarded.
func (s *Staging) Finish(ctx context.Context) (*Staged, error) {
	h := s.handle
	if err := s.sync(); err != nil {
		s.Discard()
		return nil, err
	}
	f, b, err := openFile(s.path, h.mapSize(), false)
	if err != nil {
		s.Discard()
		return nil, fmt.Errorf("open the snapshot: %w", err)
	}
	_ = s.file.Close() // synced above
	s.file = nil
	h.track(f)

	received := time.Now()
	staged := &Staged{handle: h, base: b}
	err = b.verify(ctx, pressing())
	staged.event = Event{
		Kind: Installed, Index: b.header.Mark.Index, Bytes: b.meta.size(),
		Build: received.Sub(s.began), Verify: time.Since(received),
	}
	h.mu.Lock()
	h.staged[staged] = struct{}{}
	err = errors.Join(err, h.err)
	h.mu.Unlock()
	if err != nil {
		staged.Discard()
		return nil, fmt.Errorf("verify the snapshot: %w", err)
	}
	h.opts.Logger.Info("swap: stage", "index", staged.event.Index, "bytes", staged.event.Bytes,
		"duration", time.Since(s.began), "verify", staged.event.Verify)
	return staged, nil
}

func (s *Staging) sync() error {
	if s.offset != s.size {
		return damaged("the snapshot ends after %d of %d bytes", s.offset, s.size).error
	}
	if err := s.file.Truncate(stepStageExtend, s.size); err != nil { // it may end in skipped pages
		return err
	}
	return s.file.Sync(stepStageSync)
}

// Discard deletes the file, in the background. After Finish it does nothing.
func (s *Staging) Discard() {
	if s.file != nil {
		_ = s.file.Close() // its contents no longer matter
		s.file = nil
		s.handle.workers.Go(func() { s.handle.remove(s.path) })
	}
}
