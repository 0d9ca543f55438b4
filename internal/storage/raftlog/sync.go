package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// ErrBroken reports a log that will never sync again. After a failed fsync the
// kernel may have dropped the data, so only opening the log again shows what
// is there.
var ErrBroken = errors.New("the log can no longer be written")

// writeBytes is how much of a batch is encoded before it is written. It bounds
// the buffer that the writer keeps.
const writeBytes = 512 << 10

// writer is the end of the log on disk.
type writer struct {
	segment *segment
	end     int64  // of the last durable batch in segment
	batch   uint64 // its number
	state   state  // its state
	soiled  bool   // a failed write may have left bytes after end
	broken  error

	// A spare was last asked for in this segment. Since then, or since Open, frames of this weight have been written.
	orderedIn *segment
	orderedAt time.Time
	written   int64

	buf        []byte
	frames     []frame
	compressor *compressor // nil before the upgrade

	givesWay bool // see [Log.GiveWay]
	behind   vfs.WriteBehind
}

// marking is how far the mark has got. Mark shares it with the writer.
type marking struct {
	written atomic.Uint64 // the last batch whose mark has been written
	failure atomic.Pointer[error]

	mu      wait.Mutex // held through a sync, as its failure is reported only once
	durable uint64     // the last batch whose mark is known to be durable
}

func (m *marking) err() error {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// batch is what has changed since the last Sync that succeeded.
type batch struct {
	prev    position
	entries []*raftpb.Entry
	state   state
	note    []byte
	flags   uint64
}

// Sync makes everything that was appended before the call durable, and marks it.
//
// If the disk is full, the error wraps [syscall.ENOSPC], nothing is lost, and
// Sync may be called again. Any other error wraps [ErrBroken] and is final.
func (l *Log) Sync() error {
	if err := l.SyncUnmarked(); err != nil {
		return err
	}
	return l.Mark()
}

// SyncUnmarked is Sync with one sync of the disk in place of two. If the power fails before the
// next [Log.Mark], and the disk then loses the end of the log, Open takes that for a torn write.
func (l *Log) SyncUnmarked() error {
	w := &l.writer
	if err := cmp.Or(w.broken, l.marking.err()); err != nil {
		return err
	}
	b := l.takeBatch()
	if len(b.entries) > 0 || b.state.term != w.state.term || b.state.vote != w.state.vote {
		b.state.counter++
	}
	if b.state != w.state || b.flags != 0 {
		err := l.writeBatch(&b)
		if l.finishBatch(&b, err == nil); err != nil {
			return err
		}
	}
	return l.writeMark()
}

// GiveWay says whether the next batches may leave the disk to others. It is for a log that catches up, and that no
// commit waits for. Its batches have megabytes, and sent at once they would hold up every other sync, and starve the
// flusher of the same replay. It must not overlap a sync.
func (l *Log) GiveWay(may bool) { l.writer.givesWay = may }

// writeMark records that the last batch is whole. Nothing else could tell its loss from a
// power cut during its write. It must follow the batch's sync, or it might be saved alone.
func (l *Log) writeMark() error {
	w := &l.writer
	if l.marking.written.Load() == w.batch {
		return nil
	}
	if err := l.marks.set(stepMark, markSynced, w.batch); err != nil {
		return w.failWrite(err)
	}
	l.marking.written.Store(w.batch)
	return nil
}

// Mark makes the loss of any batch that has been synced so far count as damage. It writes no batch, and any error is final.
func (l *Log) Mark() error {
	m := &l.marking
	m.mu.Lock()
	defer m.mu.Unlock()
	if written := m.written.Load(); m.err() == nil && m.durable != written {
		if err := l.marks.file.Sync(stepMarkSync); err != nil {
			m.failure.Store(new(brokenBy(err)))
		} else {
			m.durable = written
		}
	}
	return m.err()
}

// Reset durably drops every entry, so that the log follows (index, term). It
// keeps the hard state, the counter and the note. It fails as Sync does; the
// entries are then gone from memory, and a later Sync completes the reset.
func (l *Log) Reset(index, term uint64) error {
	l.mu.Lock()
	l.restartLocked(position{index, term})
	l.reset = true
	l.mu.Unlock()
	return l.Sync()
}

func (l *Log) restartLocked(at position) {
	l.trimmed, l.stable, l.last = at.index, at.index, at.index
	l.terms, l.spans, l.tail = terms{at}, nil, tail{}
	l.opening = epoch.Digests{}
}

func (l *Log) takeBatch() batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := batch{
		prev:    position{l.stable, l.terms.at(l.stable)},
		entries: slices.Clone(l.tail.from(l.stable + 1)),
		state:   l.state,
		note:    l.note,
	}
	b.state.counter = max(b.state.counter, l.floor)
	if l.noted {
		b.flags |= flagNote
	}
	if l.reset {
		b.flags |= flagReset
	}
	l.syncing, l.noted = l.last, false
	return b
}

func (l *Log) finishBatch(b *batch, durable bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !durable {
		l.noted = l.noted || b.flags&flagNote != 0
		return
	}
	l.newest = l.writer.segment
	for i := range l.writer.frames {
		l.spans.add(l.newest, &l.writer.frames[i])
	}
	l.stable, l.state.counter, l.reset = l.syncing, b.state.counter, false
	l.releaseLocked()
}

func (l *Log) writeBatch(b *batch) error {
	w := &l.writer
	if w.soiled {
		if err := w.cut(); err != nil {
			return w.fail(err)
		}
	}
	if w.end+b.size() > w.segment.size || w.end > firstFrame && l.keeper.purges(w.segment.number) {
		// Without a spare the segment just grows, which is slower but needs no file.
		if spare := l.keeper.takeSpare(); spare != nil {
			w.segment, w.end = spare, firstFrame
		}
	}
	if w.end == firstFrame {
		b.flags |= flagNote
	}
	if w.compressor == nil && l.keeper.upgraded.Load() {
		w.compressor = new(compressor)
	}
	end, err := w.write(b)
	if err != nil {
		w.soiled = true
		return w.failWrite(err)
	}
	began := time.Now()
	if err := w.segment.file.Sync(stepSync); err != nil {
		return w.fail(err)
	}
	l.metrics.syncSeconds.Observe(time.Since(began).Seconds())
	l.metrics.writtenBytes.Add(float64(end - w.end))
	w.end, w.batch, w.state = end, w.batch+1, b.state
	for i := range w.frames {
		w.written += w.frames[i].weight()
		w.segment.summary.add(&w.frames[i])
	}
	l.keeper.sealBefore(w.segment)
	needsSpare := end > max(w.segment.size/4, minSegmentBytes/2) || l.keeper.purges(w.segment.number)
	if needsSpare && w.orderedIn != w.segment {
		rate := float64(w.written) / max(time.Since(w.orderedAt), leastLife/10).Seconds()
		l.keeper.wantSpare(w.segment, orderAfter(max(end, w.segment.size), l.Weight(0, math.MaxUint64), rate))
		w.orderedIn, w.orderedAt, w.written = w.segment, time.Now(), 0
	}
	return nil
}

// size is a little more than the batch is likely to take on disk.
func (b *batch) size() int64 {
	size := 4*frameHeaderSize + len(b.note)
	for _, e := range b.entries {
		size += 8 + len(e.GetData())
	}
	return int64(size)
}

// write writes b as frames, which it leaves in w.frames, and returns their end.
func (w *writer) write(b *batch) (end int64, err error) {
	w.frames = w.frames[:0]
	w.behind.Restart(w.end)
	buf := w.buf[:0]
	f := frame{start: w.end, batch: w.batch + 1, flags: b.flags, prev: b.prev, state: b.state}
	if b.flags&flagNote != 0 {
		f.note = b.note
	}
	for rest := b.entries; ; {
		entries := frameful(rest)
		rest = rest[len(entries):]
		if f.count = uint64(len(entries)); f.count > 0 {
			f.term = entries[0].GetTerm()
		}
		if len(rest) == 0 {
			f.flags |= flagEndsBatch
		}
		buf = w.segment.appendFrame(buf, &f, entries, w.compressor)
		w.frames = append(w.frames, f)
		if len(rest) == 0 || len(buf) >= writeBytes {
			if cap(buf) <= 2*writeBytes {
				w.buf = buf
			}
			err := w.segment.write(buf, f.end-int64(len(buf)))
			if err == nil {
				err = w.sendAhead(f.end)
			}
			if err != nil || len(rest) == 0 {
				return f.end, err
			}
			buf = buf[:0]
		}
		f = frame{start: f.end, batch: f.batch, prev: position{f.prev.index + f.count, f.term}, state: f.state}
	}
}

// sendAhead sends the whole pages of a batch, up to an offset, to the disk in pieces, if the log gives way.
func (w *writer) sendAhead(end int64) error {
	for w.givesWay {
		start := w.behind.End()
		pieceEnd := (start + int64(w.behind.Piece())) &^ (pageSize - 1)
		if pieceEnd > end {
			break
		}
		err := vfs.Do(stepWriteBack, func() error {
			_, err := w.behind.Send(w.segment.file, start, pieceEnd-start)
			return err
		})
		if err != nil {
			// The kernel may have dropped the bytes, and no sync will say so again.
			return errors.New(err.Error())
		}
	}
	return nil
}

// frameful returns the leading entries that share a frame.
func frameful(entries []*raftpb.Entry) []*raftpb.Entry {
	size := 0
	for i, e := range entries {
		if size >= frameBytes || e.GetTerm() != entries[0].GetTerm() {
			return entries[:i]
		}
		size += 2 + len(e.GetData())
	}
	return entries
}

// cut durably erases all that follows the last durable batch. Otherwise a torn
// write could mix with those bytes, and look like damage.
func (w *writer) cut() error {
	if err := w.segment.file.Truncate(stepCut, w.end); err != nil {
		return err
	}
	w.segment.size = w.end
	if err := w.segment.file.Sync(stepCutEnd); err != nil {
		return err
	}
	w.soiled = false
	return nil
}

// failWrite breaks the log, unless the write can be tried again once there is room.
func (w *writer) failWrite(cause error) error {
	if errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT) {
		return fmt.Errorf("log disk is full (%w): %w", syscall.ENOSPC, cause)
	}
	return w.fail(cause)
}

// fail breaks the log.
func (w *writer) fail(cause error) error {
	w.broken = brokenBy(cause)
	return w.broken
}

// brokenBy keeps the cause as text alone: an ENOSPC from fsync must not look like the one that can be retried.
func brokenBy(cause error) error { return fmt.Errorf("%w: %s", ErrBroken, cause.Error()) }
