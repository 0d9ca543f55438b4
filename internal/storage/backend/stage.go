package backend

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/format2"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// writeBackStep is how much is written between two looks at the pace.
const writeBackStep = 2 << 20

// Staging is a snapshot file that is being received. It ends with Finish or
// Discard, before the Handle is closed.
type Staging struct {
	handle *Handle
	path   string
	file   *vfs.File // nil once ended
	size   int64
	began  time.Time

	offset int64 // of the next byte
	unsent int   // bytes written since the last write-back began
	// step is what has been sent since the last look at the pace, and the longest wait for a piece of it.
	step struct {
		bytes  int
		waited time.Duration
	}
	behind vfs.WriteBehind
	pacer  pacer
	supply pageSupply
	check  *arrivalCheck
	// spent says where the time has gone, apart from waiting for the donor.
	spent struct{ writing, writeBack, paced time.Duration }
}

// Stage begins to receive a file of the given size. If the disk has no room for
// it, the error matches syscall.ENOSPC. No error in staging harms the live file.
func (h *Handle) Stage(size int64) (*Staging, error) {
	if err := h.stopped(); err != nil {
		return nil, err
	}
	if size <= 0 {
		return nil, damaged("a snapshot of %d bytes", size)
	}
	if err := h.checkRoom(size); err != nil {
		return nil, err
	}
	s := &Staging{handle: h, path: h.temporaryPath(), size: size, began: time.Now(), pacer: pacer{size: size}}
	s.behind = vfs.NewWriteBehind(vfs.BackgroundDelay)
	var err error
	if s.file, err = vfs.Create(stepStageCreate, s.path); err != nil {
		h.remove(s.path)
		return nil, err
	}
	live, _ := h.Size()
	s.supply.short = !memory.CanCache(live + size)
	s.check = startArrivalCheck(s.file)
	return s, nil
}

// Write appends to the file. It goes a little slower than the disk could.
func (s *Staging) Write(p []byte) (written int, err error) {
	if int64(len(p)) > s.size-s.offset {
		return 0, damaged("the snapshot is longer than the %d bytes announced", s.size)
	}
	for written < len(p) {
		piece := p[written:][:vfs.Cut(len(p)-written, s.behind.Piece())]
		began := time.Now()
		if err := s.file.WriteAt(stepStageWrite, piece, s.offset); err != nil {
			return written, err
		}
		s.spent.writing += time.Since(began)
		written += len(piece)
		s.offset += int64(len(piece))
		s.unsent += len(piece)
		if s.unsent >= s.behind.Piece()*3/4 {
			if err := s.writeBack(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

// Skip leaves n bytes of zeros, for the free pages of a file of format 2.
func (s *Staging) Skip(n int64) error {
	if n < 0 || n > s.size-s.offset {
		return damaged("the snapshot is longer than the %d bytes announced", s.size)
	}
	s.offset += n
	return nil
}

// writeBack starts the new bytes on their way to the disk.
func (s *Staging) writeBack() error {
	var waited time.Duration
	start := s.behind.End()
	err := vfs.Do(stepStageWriteBack, func() (err error) {
		waited, err = s.behind.Send(s.file, start, s.offset-start)
		return err
	})
	s.spent.writeBack += waited
	s.step.bytes, s.step.waited, s.unsent = s.step.bytes+s.unsent, max(s.step.waited, waited), 0
	if err != nil || s.step.bytes < writeBackStep {
		return err
	}
	return s.endStep()
}

// endStep has the step's bytes checked, and rests if the pacer says so.
func (s *Staging) endStep() error {
	if err := s.check.extend(s.offset); err != nil {
		return err
	}
	s.supply.step(s.spent.writing)
	now := time.Since(s.began)
	pause := s.pacer.pause(now-s.step.waited, now)
	s.step.bytes, s.step.waited, s.spent.paced = 0, 0, s.spent.paced+pause
	time.Sleep(pause)
	return nil
}

// Finish syncs the file, opens it and checks what has not been checked yet. A file
// of format 2 is converted. On an error the file is discarded.
func (s *Staging) Finish(ctx context.Context) (*Staged, error) {
	h := s.handle
	defer s.Discard()
	if err := s.sync(); err != nil {
		return nil, err
	}
	received := time.Now()
	b, err := s.open(ctx)
	if err != nil {
		return nil, fmt.Errorf("verify the snapshot: %w", err)
	}
	staged, err := h.offer(b, Event{Build: received.Sub(s.began), Verify: time.Since(received)})
	if err != nil {
		return nil, err
	}
	h.opts.Logger.Info("swap: stage", "index", staged.event.Index, "bytes", staged.event.Bytes,
		"duration", time.Since(s.began), "verify", staged.event.Verify,
		"writing", s.spent.writing, "write_back", s.spent.writeBack, "paced", s.spent.paced, "short_of_memory", s.supply.short)
	return staged, nil
}

// offer makes a whole and synced file ready for a swap.
func (h *Handle) offer(b *base, event Event) (*Staged, error) {
	event.Kind, event.Index, event.Bytes = Installed, b.mark.Index, b.usage.File
	staged := &Staged{handle: h, base: b, event: event}
	h.mu.Lock()
	h.staged[staged] = struct{}{}
	err := h.err
	h.mu.Unlock()
	if err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

func (s *Staging) sync() error {
	if s.offset != s.size {
		return damaged("the snapshot ends after %d of %d bytes", s.offset, s.size)
	}
	if err := s.file.Truncate(stepStageExtend, s.size); err != nil { // it may end in skipped pages
		return err
	}
	if err := s.check.extend(s.size); err != nil {
		return err
	}
	return s.file.Sync(stepStageSync)
}

// open returns the checked file. It leaves to Discard whatever is no longer needed.
func (s *Staging) open(ctx context.Context) (*base, error) {
	h := s.handle
	if err := s.check.stop(); err != nil {
		return nil, err
	}
	b, err := h.openFile(s.path)
	if errors.Is(err, btree.ErrOtherFormat) {
		old, err := format2.Open(s.path)
		if err != nil {
			return nil, err
		}
		defer old.Close()
		return h.convert(ctx, old)
	} else if err != nil {
		return nil, err
	}
	err = s.check.Finish(ctx, b.snapshot)
	_ = s.file.Close() // it has been synced
	if s.file = nil; err != nil {
		h.drop(b)
		return nil, err
	}
	return b, nil
}

// Discard deletes the file, in the background. After Finish it does nothing.
func (s *Staging) Discard() {
	if s.file != nil {
		_ = s.check.stop() // its contents no longer matter
		_ = s.file.Close()
		s.file = nil
		s.handle.workers.Go(func() { s.handle.remove(s.path) })
	}
}

// An arrivalCheck reads back what has been written, on a goroutine of its own.
type arrivalCheck struct {
	*btree.Arrival
	size     atomic.Int64
	grown    wait.Signal
	stopping atomic.Bool
	done     chan struct{}
	err      error // once done is closed
}

func startArrivalCheck(file *vfs.File) *arrivalCheck {
	c := &arrivalCheck{Arrival: btree.NewArrival(file), grown: wait.NewSignal(), done: make(chan struct{})}
	go func() {
		defer close(c.done)
		for last := false; !last && c.err == nil; {
			<-c.grown
			last = c.stopping.Load()
			c.err = c.Check(c.size.Load())
		}
	}()
	return c
}

// extend has the file checked up to a new size, and returns any damage that has been found so far.
func (c *arrivalCheck) extend(size int64) error {
	c.size.Store(size)
	c.grown.Raise()
	select {
	case <-c.done:
		return c.err
	default:
		return nil
	}
}

// stop waits until the check has caught up.
func (c *arrivalCheck) stop() error {
	c.stopping.Store(true)
	c.grown.Raise()
	<-c.done
	return c.err
}
