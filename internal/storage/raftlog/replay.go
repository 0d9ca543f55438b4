package raftlog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// readBytes is how much of a segment is read at a time. It fits a core's cache,
// so the checksums run on bytes that the read has just put there.
const readBytes = 256 << 10

// replay rebuilds a log's memory from its segments.
type replay struct {
	log       *Log
	window    window
	probe     window // for a look ahead of window
	mustRead  int64  // of the newest segments, which are read even if they have a summary
	lastStart int64  // where the last whole batch starts
	unread    uint64 // no later entry was taken from a summary
	digests   epoch.Digests
}

// run applies every whole batch, and leaves the log's writer after the last.
// synced is the number of a batch that must be among them.
func (r *replay) run(segments []*segment, synced uint64) error {
	w := &r.log.writer
	w.segment, w.end = segments[0], firstFrame
	stops := make([]int64, len(segments))
	var rest int64
	for _, s := range segments {
		rest += s.size
	}
	for i, s := range segments {
		rest -= s.size
		var err error
		if saved := s.loadSummary(); rest >= r.mustRead && len(saved.frames) > 0 {
			stops[i], err = r.skim(s, saved)
		} else {
			for _, soon := range segments[i:min(i+3, len(segments))] {
				soon.file.ReadAhead()
			}
			stops[i], err = r.scan(s)
		}
		if err != nil {
			return err
		}
		if i > 0 && w.segment == s && stops[0] == firstFrame {
			return damage(segments[0], firstFrame, "no batch")
		}
	}
	if w.batch < synced {
		return damage(w.segment, w.end, fmt.Sprintf("the log ends at batch %d, but %d had been synced", w.batch, synced))
	}
	if w.batch != 0 && len(w.segment.summary.frames) == 0 {
		return damage(w.segment, w.end, "it has a summary, but no batch follows it")
	}
	for i := slices.Index(segments, w.segment); i < len(segments); i++ {
		blank, err := r.checkTorn(segments[i], stops[i])
		if err != nil {
			return err
		}
		if segments[i] == w.segment {
			w.soiled = !blank || stops[i] > w.end
		}
	}
	r.log.newest, r.log.state, r.log.opening = w.segment, w.state, r.digests
	return nil
}

func damage(s *segment, at int64, what string) error {
	return fmt.Errorf("%s: at byte %d: %s: %w", s.path, at, what, vfs.ErrDamaged)
}

// skim applies a segment's summary and returns where its frames stop.
func (r *replay) skim(s *segment, saved summary) (stop int64, err error) {
	w := &r.log.writer
	if w.batch != 0 && saved.firstBatch != w.batch+1 {
		return 0, damage(w.segment, w.end, fmt.Sprintf("batch %d is followed by %d", w.batch, saved.firstBatch))
	}
	for i := range saved.frames {
		if err := r.apply(s, &saved.frames[i]); err != nil {
			return 0, err
		}
	}
	r.unread = r.log.last
	return w.end, nil
}

// scan applies a segment's whole batches and returns where its frames stop.
func (r *replay) scan(s *segment) (stop int64, err error) {
	w := &r.log.writer
	var frames []frame
	for at := int64(firstFrame); ; {
		data, err := r.frameAt(s, at)
		if err != nil {
			return 0, err
		}
		f, ok := s.decodeFrame(data, at)
		if !ok {
			return at, nil
		}
		if w.batch != 0 && f.batch != w.batch+1 {
			return 0, damage(w.segment, w.end, fmt.Sprintf("batch %d is followed by %d", w.batch, f.batch))
		}
		if f.note = slices.Clone(f.note); !f.takeFingerprints() {
			return 0, damage(s, at, "malformed entries")
		}
		frames, at = append(frames, f), f.end
		if f.flags&flagEndsBatch == 0 {
			continue
		}
		for i := range frames {
			if err := r.apply(s, &frames[i]); err != nil {
				return 0, err
			}
			s.summary.add(&frames[i])
		}
		r.lastStart, frames = frames[0].start, frames[:0]
	}
}

// frameAt returns the frame at an offset, or only its header if that is wrong.
// The result is shorter if the file ends first.
func (r *replay) frameAt(s *segment, at int64) ([]byte, error) {
	header, err := r.window.get(s, at, frameHeaderSize)
	if size, ok := s.frameSize(header, at); ok {
		return r.window.get(s, at, size)
	}
	return header, err
}

func (r *replay) apply(s *segment, f *frame) error {
	l, w := r.log, &r.log.writer
	switch {
	case f.prev.index+f.count+1 <= f.prev.index:
		return damage(s, f.start, "index out of range")
	case w.batch == 0 || f.flags&flagReset != 0 || f.prev.index < l.trimmed:
		// In the last case, what the frame follows was in a freed segment.
		l.restartLocked(f.prev)
		r.digests = epoch.DigestAt(f.prev.index, 0)
	case f.prev.index > l.last || l.terms.at(f.prev.index) != f.prev.term:
		return damage(s, f.start, "entries do not follow the ones before")
	}
	l.terms.cut(f.prev.index)
	if f.count > 0 {
		l.terms.add(f.prev.index+1, f.term)
	}
	l.spans.add(s, f)
	r.digests = r.digests.Through(f.prev.index)
	_, sum := r.digests.Last()
	for fingerprint := range slices.Chunk(f.fingerprints, fingerprintSize) {
		sum += epoch.Digest(le.Uint32(fingerprint))
		r.digests.Sums = append(r.digests.Sums, sum)
	}
	l.last = f.prev.index + f.count
	l.stable = l.last
	if f.flags&flagNote != 0 {
		l.note = f.note
	}
	w.segment, w.end, w.batch, w.state = s, f.end, f.batch, f.state
	return nil
}

// checkTorn fails unless what follows stop could be left by a power cut during
// the next batch. It reports whether they show no trace of one.
//
// A power cut leaves each sector as it was written or as it was before, which
// is zero. So a bad frame with no blank sector is damaged. So is one that is
// followed by a later batch, which was only written after this one was synced.
//
// A reused file had any bytes before, so there only the second rule holds, and the mark tells the rest.
func (r *replay) checkTorn(s *segment, stop int64) (blank bool, err error) {
	bad, err := r.frameAt(s, stop)
	if err != nil {
		return false, err
	}
	size, ok := s.frameSize(bad, stop)
	if !ok {
		size = frameHeaderSize
	}
	if !s.reused && int64(len(bad)) == size && !hasBlankSector(bad, stop) {
		return false, damage(s, stop, "wrong checksum")
	}
	blank = true
	for at := stop; at < s.size; at += int64(len(zeros)) - frameHeaderSize {
		data, err := r.window.get(s, at, int64(len(zeros)))
		if err != nil {
			return false, err
		}
		if isZero(data) {
			continue
		}
		blank = s.reused
		if r.hasBatchAfter(s, data, at) {
			return false, damage(s, stop, "a bad frame is followed by a later batch")
		}
	}
	return blank, nil
}

// hasBatchAfter searches data, which lies at an offset, for the header of a
// frame from after the next batch. Among a reused file's old bytes it takes a whole frame.
func (r *replay) hasBatchAfter(s *segment, data []byte, at int64) bool {
	batch := r.log.writer.batch + 1
	// A checksum alone would match by chance once in 4 GB. No log has this many
	// batches, and random bytes almost never claim fewer.
	const plausible = 1 << 44
	for i := 0; i+frameHeaderSize <= len(data); i++ {
		if claimed := claimedBatch(data[i:]); claimed > batch && claimed < plausible {
			size, ok := s.frameSize(data[i:], at+int64(i))
			if ok && s.reused {
				whole, _ := r.probe.get(s, at+int64(i), size) // the search meets a failed read itself
				_, ok = s.decodeFrame(whole, at+int64(i))
			}
			if ok {
				return true
			}
		}
	}
	return false
}

// hasBlankSector reports whether data, which lies at an offset, is zero in all
// that it has of some sector.
func hasBlankSector(data []byte, at int64) bool {
	for n := int(sectorSize - at%sectorSize); len(data) > 0; n = sectorSize {
		n = min(n, len(data))
		if isZero(data[:n]) {
			return true
		}
		data = data[n:]
	}
	return false
}

func isZero(p []byte) bool { return bytes.Equal(p, zeros[:len(p)]) }

// window reads segments front to back through one buffer.
type window struct {
	segment *segment
	start   int64
	data    []byte
}

// get returns n bytes at an offset, or fewer if the file ends first. They are
// valid until the next call.
func (w *window) get(s *segment, at, n int64) ([]byte, error) {
	n = min(n, s.size-at)
	if s != w.segment || at < w.start || at+n > w.start+int64(len(w.data)) {
		size := int(min(max(n, readBytes), s.size-at))
		w.segment, w.start, w.data = s, at, slices.Grow(w.data[:0], size)[:size]
		if err := s.readAt(w.data, at); err != nil {
			return nil, err
		}
	}
	return w.data[at-w.start:][:n], nil
}
