package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"go.etcd.io/raft/v3"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// readAtStart is how much of the newest segments a start reads, the spare included. It takes older ones from their summaries.
	readAtStart = 3 * maxSegmentBytes

	// Those are checked afterwards, checkBytes at a time: at 20 MB/s, which leaves a slow disk to the replica.
	checkBytes = 1 << 20
)

// A summary is all that a start needs of a segment: its frames, with neighbours joined, and the
// fingerprints in place of the entries. Once a later segment has a batch, the summary is saved
// in a file of its own. That is only a shortcut: if it is missing or wrong, a start reads the segment.
type summary struct {
	firstBatch uint64
	frames     []frame
}

// add takes the segment's next frame, which must be durable.
func (o *summary) add(f *frame) {
	if len(o.frames) == 0 {
		o.firstBatch = f.batch
	} else if o.frames[len(o.frames)-1].absorb(f) {
		return
	}
	o.frames = append(o.frames, *f)
}

// absorb makes f say what it and the next frame say together, if one frame can.
func (f *frame) absorb(next *frame) bool {
	last := f.prev
	if f.count > 0 {
		last = position{f.prev.index + f.count, f.term}
	}
	mixesTerms := f.count > 0 && next.count > 0 && next.term != f.term
	if f.weight() >= spanBytes || next.prev != last || mixesTerms || next.flags&flagReset != 0 {
		return false
	}
	if next.count > 0 {
		f.term = next.term
	}
	if next.flags&flagNote != 0 {
		f.note = next.note
	}
	f.end, f.batch, f.flags, f.count, f.state = next.end, next.batch, f.flags|next.flags, f.count+next.count, next.state
	f.saved, f.fingerprints = f.saved+next.saved, append(f.fingerprints, next.fingerprints...)
	return true
}

// encode gives the first batch's number, and for each frame its length, its batch, its
// numbers, its note and its fingerprints. A checksum follows, seeded with the segment's salt.
func (o *summary) encode(salt uint32) []byte {
	b := binary.AppendUvarint(nil, o.firstBatch)
	for i := range o.frames {
		f := &o.frames[i]
		b = f.appendHead(binary.AppendUvarint(binary.AppendUvarint(b, uint64(f.end-f.start)), f.batch))
		b = appendBytes(b, f.fingerprints)
	}
	return le.AppendUint32(b, crc32.Update(salt, castagnoli, b))
}

// decodeSummary returns an empty summary unless b is one of s. It borrows b.
func (s *segment) decodeSummary(b []byte) (o summary) {
	size := len(b) - crc32.Size
	if size < 0 || le.Uint32(b[size:]) != crc32.Update(s.salt, castagnoli, b[:size]) {
		return summary{}
	}
	d := decoder{rest: b[:size]}
	o.firstBatch = d.number()
	for at := int64(firstFrame); len(d.rest) > 0; {
		length := d.number()
		f := frame{start: at, end: at + int64(length), batch: d.number()}
		f.decodeHead(&d)
		f.fingerprints = d.bytes()
		if d.failed || length > uint64(s.size-at) || f.count >= uint64(f.weight()) || uint64(len(f.fingerprints)) != f.count*fingerprintSize {
			return summary{}
		}
		o.frames, at = append(o.frames, f), f.end
	}
	return o
}

func (s *segment) loadSummary() summary {
	b, _ := vfs.ReadFile(s.pathWith(summarySuffix)) // without it, the segment is read
	return s.decodeSummary(b)
}

// saveSummary writes the summary, unless that has been done, and lets go of its memory.
func (s *segment) saveSummary() error {
	if len(s.summary.frames) == 0 {
		return nil
	}
	err := vfs.WriteFile(stepSummary, s.pathWith(summarySuffix), s.summary.encode(s.salt))
	if err == nil {
		s.summary = summary{}
	}
	return err
}

// check reads the entries before end, so that damage in a segment that the start did not read reaches [Options.Fail].
func (l *Log) check(ctx context.Context, end uint64) {
	for next := uint64(0); wait.Sleep(ctx, checkRest); {
		first, _ := l.FirstIndex()
		if next = max(next, first); next >= end {
			return
		}
		entries, err := l.Entries(next, end, checkBytes)
		if err != nil && !errors.Is(err, raft.ErrCompacted) {
			return
		}
		next += uint64(len(entries))
	}
}

// TakeDigests returns the digests of the log's entries, summed from an arbitrary start.
// It has them only once, and only if no entry has been added or dropped since Open.
func (l *Log) TakeDigests() (_ epoch.Digests, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	digests := l.opening
	l.opening = epoch.Digests{}
	return digests, len(digests.Sums) > 0
}
