package backend

import (
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Held says which records of an image its receiver has already. The zero Held has none.
type Held struct {
	// Last is the newest. Records never change and compaction only removes them, so
	// the receiver should have every older one that the image has.
	Last btree.ID
	// From is the offset before which it wants the image whole all the same.
	From int64
}

// A Basis is the live file, as a source of the records that a snapshot shares with it.
// It pins the file only during a call. Any number of goroutines may Fill at once.
type Basis struct {
	handle   *Handle
	diskWait atomic.Int64

	outlived btree.Outlived
	yielded  int64 // the offset in the staged file up to which it has had memory
}

// Basis returns one that has yet to wait for the disk.
func (h *Handle) Basis() *Basis { return &Basis{handle: h} }

// Held describes the basis to a donor, for the part of its image from an offset on.
func (s *Basis) Held(from int64) Held {
	b, err := s.handle.pinFile()
	if err != nil {
		return Held{}
	}
	defer b.release()
	return Held{b.snapshot.LastRecord(), from}
}

// Fill makes the extent that an outline stands for, in room if that is large enough.
// The result is exactly the donor's. Damage is not reported to Options.Fail:
// the file is about to be replaced, and the donor has the records.
func (s *Basis) Fill(room, outline []byte) ([]byte, error) {
	b, err := s.handle.pinFile()
	if err != nil {
		return nil, err
	}
	defer b.release()
	return b.snapshot.Through(timedReads{b.file.device.File, &s.diskWait}).Fill(room, outline)
}

// Pass takes each extent that Fill has made, in order.
func (s *Basis) Pass(filled []byte) { s.outlived.Pass(filled) }

// Yield gives a staged file the memory for its next steps, if that is short. It drops from
// memory what no later outline needs. Reads of those parts of the live file then go to the disk.
func (s *Basis) Yield(to *Staging) {
	const ahead = 2 * writeBackStep
	if s.yielded = max(s.yielded, to.offset); !to.supply.short || s.yielded >= to.offset+ahead {
		return
	}
	if b, err := s.handle.pinFile(); err == nil {
		defer b.release()
		s.yielded += s.outlived.Take(b.snapshot, ahead, b.file.device.Evict)
	}
}

// DiskWait returns how long all calls of Fill together have waited for the disk.
func (s *Basis) DiskWait() time.Duration { return time.Duration(s.diskWait.Load()) }

// timedReads adds up the time of the reads that are not served from memory.
type timedReads struct {
	file   *vfs.File
	waited *atomic.Int64
}

// ReadAt implements [io.ReaderAt].
func (r timedReads) ReadAt(p []byte, offset int64) (int, error) {
	if filled, _ := r.file.ReadCached(p, offset); filled {
		return len(p), nil
	}
	began := time.Now()
	n, err := r.file.ReadAt(p, offset)
	r.waited.Add(int64(time.Since(began)))
	return n, err
}
