// Package raftlog keeps raft's entries and hard state on disk.
//
// [Log.Append] changes memory only. [Log.Sync] writes all that has changed as
// one batch to the newest of a row of segment files, and syncs it. It then marks
// the batch as synced in a file apart, and syncs that. [Log.SyncUnmarked] leaves
// the second sync to a later [Log.Mark].
//
// Invariants:
//
//  1. A batch is atomic: after a crash it is there whole or not at all.
//  2. Batches are numbered without gaps, and one is written only after the one
//     before it is durable. So only the last can be torn, and only if no Sync
//     has returned it as durable.
//  3. Synced bytes never change, and the bytes after them hold no frame. A
//     conflicting suffix is replaced by a later batch that says so.
//  4. Each segment can be the oldest: its first batch holds the whole hard
//     state, the counter, the note, and the index and term that it follows.
//  5. No lock but Mark's is held across I/O, and neither reading nor syncing opens a file.
package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/epoch"
)

// MaxNote is the size of the largest note. Every segment repeats the note.
const MaxNote = 4096

// Log is a durable raft log. It is safe for concurrent use, except that the
// syncs, Reset and Close must not overlap each other, nor Close a Mark.
type Log struct {
	logger  *slog.Logger
	metrics *metrics
	marks   *marks
	fail    func(error)
	keeper  *keeper
	writer  writer // belongs to the goroutine that calls Sync
	marking marking

	mu      sync.Mutex
	trimmed uint64 // the index before the first entry
	last    uint64
	stable  uint64 // entries up to here are on disk and in spans
	syncing uint64 // what stable becomes when the running Sync succeeds
	terms   terms
	spans   spans
	tail    tail     // the newest entries, among them all past stable
	newest  *segment // holds the last durable batch
	state   state    // as appended, but with the durable counter
	floor   uint64   // the least counter of the next batch
	note    []byte
	noted   bool          // the note has changed since a Sync took it
	reset   bool          // a Reset is not durable yet
	opening epoch.Digests // see TakeDigests
}

// state is what every batch records besides its entries.
type state struct {
	term, vote, commit uint64
	counter            uint64
}

// FirstIndex implements [raft.Storage]. It never fails.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.trimmed + 1, nil
}

// LastIndex implements [raft.Storage]. It never fails.
func (l *Log) LastIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last, nil
}

// Term implements [raft.Storage], from memory.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case index < l.trimmed:
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	}
	return l.terms.at(index), nil
}

// Entries implements [raft.Storage]. Older entries come from disk, so besides
// raft's sentinels it can return an I/O error or [vfs.ErrDamaged].
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	out := page{room: maxSize}
	for next := lo; next < hi && !out.full; next = lo + uint64(len(out.entries)) {
		from, err := l.locate(next, hi, &out)
		if err != nil {
			return nil, err
		}
		if from.segment == nil {
			break
		}
		if err := (spans{from}).read(next, hi, &out); err != nil {
			return nil, l.failRead(next, err)
		}
	}
	return out.entries, nil
}

// failRead takes the error of a read that began at entry lo, and returns the one for the reader.
func (l *Log) failRead(lo uint64, err error) error {
	if first, _ := l.FirstIndex(); lo < first {
		return raft.ErrCompacted // the segment was freed meanwhile
	}
	if l.fail != nil && !errors.Is(err, fs.ErrClosed) {
		l.fail(err)
	}
	return err
}

// Recent is Entries without the disk. It returns nothing if entry lo is only there.
func (l *Log) Recent(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	out := page{room: maxSize}
	_, err := l.locate(lo, hi, &out)
	return out.entries, err
}

// OnDiskOnly reports whether the log has this entry, but not in memory.
func (l *Log) OnDiskOnly(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.trimmed < index && index <= l.last && !l.tail.has(index)
}

// locate returns the span that holds entry lo. If that entry is in memory, it
// fills out instead and returns the zero span.
func (l *Log) locate(lo, hi uint64, out *page) (span, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.locateLocked(lo, hi, out)
}

func (l *Log) locateLocked(lo, hi uint64, out *page) (span, error) {
	switch {
	case lo <= l.trimmed:
		return span{}, raft.ErrCompacted
	case hi > l.last+1:
		return span{}, raft.ErrUnavailable
	case !l.tail.has(lo):
		from := l.spans.holding(lo)
		from.last = min(from.last, l.stable)
		return from, nil
	}
	out.entries = slices.Grow(out.entries, int(min(hi-lo, 1+out.room/entryMemory)))
	for _, e := range l.tail.from(lo)[:hi-lo] {
		if !out.add(e) {
			break
		}
	}
	return span{}, nil
}

// page collects at least one entry, and more while they fit.
type page struct {
	entries []*raftpb.Entry
	room    uint64
	full    bool
}

func (p *page) add(e *raftpb.Entry) bool {
	size := encodedSize(e)
	if p.full || size > p.room && len(p.entries) > 0 {
		p.full = true
		return false
	}
	p.room -= min(size, p.room)
	p.entries = append(p.entries, e)
	return true
}

// encodedSize is proto.Size without reflection, which a leader would pay for each entry and follower.
func encodedSize(e *raftpb.Entry) uint64 {
	size := 2 + protowire.SizeVarint(e.GetIndex()) + protowire.SizeVarint(e.GetTerm())
	if e.Type != nil {
		size += 2
	}
	if e.Data != nil {
		size += 1 + protowire.SizeBytes(len(e.Data))
	}
	return uint64(size)
}

// HardState returns the latest hard state, synced or not. It is never nil.
func (l *Log) HardState() *raftpb.HardState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &raftpb.HardState{Term: new(l.state.term), Vote: new(l.state.vote), Commit: new(l.state.commit)}
}

// Append adds consecutive entries, in place of any from the same index on, and
// sets the hard state unless it is nil. Both are visible at once and durable
// after the next Sync. It panics if the entries would leave a gap or replace a
// trimmed entry. The entries must not be modified afterwards.
func (l *Log) Append(entries []*raftpb.Entry, hs *raftpb.HardState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if hs != nil {
		l.state.term, l.state.vote, l.state.commit = hs.GetTerm(), hs.GetVote(), hs.GetCommit()
	}
	if len(entries) == 0 {
		return
	}
	after := entries[0].GetIndex() - 1
	if after < l.trimmed || after > l.last {
		panic(fmt.Sprintf("raftlog: append after %d to a log that holds (%d, %d]", after, l.trimmed, l.last))
	}
	l.stable, l.syncing = min(l.stable, after), min(l.syncing, after)
	l.opening = epoch.Digests{}
	l.tail.cut(after)
	l.terms.cut(after)
	l.tail.add(entries, time.Now())
	for _, e := range entries {
		l.terms.add(e.GetIndex(), e.GetTerm())
	}
	l.last = after + uint64(len(entries))
}

// Trim makes index+1 the first index, at once; an index past the end counts as
// the last. Whole segments are freed later, so a restart may show more entries.
func (l *Log) Trim(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trimmed = max(l.trimmed, min(index, l.last))
	l.releaseLocked()
}

// releaseLocked lets go of the memory and the segments that nothing needs.
func (l *Log) releaseLocked() {
	if l.reset {
		return // until the reset is durable, a restart needs the old segments
	}
	done := min(l.trimmed, l.stable)
	l.tail.shrink(done, l.stable, min(l.state.commit, l.last))
	l.terms.forget(done)
	l.spans.forget(done)
	oldest := l.newest
	if len(l.spans) > 0 {
		oldest = l.spans[0].segment
	}
	l.keeper.freeBefore(oldest)
}

// KeepFrom returns the index to Trim to so that about this [Log.Weight] of synced
// log stays, and never less. It is FirstIndex-1 if there is nothing to trim.
func (l *Log) KeepFrom(bytes int64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range slices.Backward(l.spans) {
		if bytes <= 0 {
			return max(l.trimmed, min(s.last, l.stable))
		}
		bytes -= s.weight()
	}
	return l.trimmed
}

// Weight returns about the bytes that the synced entries after one index, through another, would take on disk if none were compressed.
func (l *Log) Weight(after, through uint64) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.spans[l.spans.before(after+1):] {
		if s.last > through {
			break
		}
		bytes += s.weight()
	}
	return bytes
}

// Counter returns a durable number that grows by one with each Sync that
// carries entries, a new term or a new vote. It is 0 in a new log.
func (l *Log) Counter() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.counter
}

// Advance has the next Sync take the counter at least to a value, whatever that Sync carries.
func (l *Log) Advance(to uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = to
}

// SetNote sets a small value of the caller's, which the next Sync makes
// durable. It panics if the note is longer than [MaxNote].
func (l *Log) SetNote(note []byte) {
	if len(note) > MaxNote {
		panic(fmt.Sprintf("raftlog: note of %d bytes", len(note)))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(note, l.note) {
		l.note, l.noted = slices.Clone(note), true
	}
}

// Note returns the latest note, synced or not.
func (l *Log) Note() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.note)
}

// Upgrade lets the log compress frames, save summaries and use its files again, after which the third release cannot open it.
func (l *Log) Upgrade() {
	if !l.keeper.upgraded.Swap(true) {
		l.keeper.wake.Raise()
	}
}

// Close releases the log's files. What has not been synced is dropped.
func (l *Log) Close() error {
	return errors.Join(l.keeper.close(), l.marks.close())
}
