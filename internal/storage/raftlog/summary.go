package raftlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const summarySuffix = ".summary"

// A summary is all that a start needs of a segment: its frames without their
// entries, with neighbours joined. Once a later segment has a batch, the summary
// is saved in a file of its own. That is only a shortcut: if it is missing or
// wrong, a start reads the segment.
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
	if f.end-f.start >= spanBytes || next.prev != last || mixesTerms || next.flags&flagReset != 0 {
		return false
	}
	if next.count > 0 {
		f.term = next.term
	}
	if next.flags&flagNote != 0 {
		f.note = next.note
	}
	f.end, f.batch, f.flags, f.count, f.state = next.end, next.batch, f.flags|next.flags, f.count+next.count, next.state
	return true
}

// encode gives the first batch's number, and for each frame its length, its batch,
// its numbers and its note. A checksum follows, seeded with the segment's salt.
func (o *summary) encode(salt uint32) []byte {
	b := binary.AppendUvarint(nil, o.firstBatch)
	for i := range o.frames {
		f := &o.frames[i]
		b = f.appendHead(binary.AppendUvarint(binary.AppendUvarint(b, uint64(f.end-f.start)), f.batch))
	}
	return le.AppendUint32(b, crc32.Update(salt, castagnoli, b))
}

// decodeSummary returns an empty summary unless b is one of s. Its notes borrow b.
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
		if f.decodeHead(&d); d.failed || length > uint64(s.size-at) || f.count >= length {
			return summary{}
		}
		o.frames, at = append(o.frames, f), f.end
	}
	return o
}

func (s *segment) pathWith(suffix string) string {
	return strings.TrimSuffix(s.path, segmentSuffix) + suffix
}

func (s *segment) loadSummary() summary {
	b, _ := vfs.ReadFile(s.pathWith(summarySuffix)) // without it, the segment is read
	return s.decodeSummary(b)
}

// saveSummary writes the summary, and lets go of its memory. The next segment
// that is made syncs the directory.
func (s *segment) saveSummary() error {
	path := s.pathWith(summarySuffix)
	if err := removeIfThere(stepSummaryRemove, path); err != nil {
		return err
	}
	file, err := vfs.Create(stepSummaryCreate, path)
	if err != nil {
		return err
	}
	if err = file.WriteAt(stepSummaryWrite, s.summary.encode(s.salt), 0); err == nil {
		err = file.Sync(stepSummarySync)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		s.summary = summary{}
	}
	return err
}
