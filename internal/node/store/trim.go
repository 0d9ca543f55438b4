package store

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// By default the log keeps as many bytes as the storage file has, within
	// these bounds: past that, sending the file is cheaper than the log.
	minRetained = 64 << 20
	maxRetained = 512 << 20
	// It keeps more for a voter that is away or behind, up to one part in replayShare of the file. Replaying that
	// writes about as much as taking the file. See journal/decisions/swap/keeping-the-log-for-an-absent-voter.md.
	replayShare = 3
	// A peer that is catching up may hold heldFiles times the storage file, or leastHeld if that is more.
	// One that could ever follow the log takes a file faster than the log grows, so it needs under one.
	heldFiles = 2
	leastHeld = 2 << 30
	// A hold leaves free one part in spareShare of the room that the log could take.
	spareShare = 4
)

// NoHold is the hold to pass to Trim when no peer is catching up.
const NoHold = math.MaxUint64

// Retention sets how much log is kept. With Every at zero it is kept by size.
// Otherwise it is cut back to its last Keep entries after each Every entries.
type Retention struct {
	Every, Keep uint64
	// MostUnapplied is for tests. More entries than that outweigh any file.
	MostUnapplied uint64
}

type trimmer struct {
	Retention
	// These are the constants, except in tests.
	leastHeld, minRetained, maxRetained int64

	work            workMarks
	lastCut, target uint64
	// mayHold is the oldest index that a peer may hold.
	mayHold  uint64
	measured time.Time // when the log's size was last taken, which is not free
}

// Trim drops the entries that are no longer needed. It goes no further than
// applied, nor than the storage file, and spares the entries after hold if it
// can. It also spares those after each awaited index, while they are cheaper than a file.
// It does not block, and must not be called concurrently.
func (s *Store) Trim(applied, hold uint64, awaited ...uint64) {
	t := &s.trimmer
	if time.Since(t.measured) >= measureInterval {
		s.measureLog(hold, awaited)
	} else if t.Every == 0 {
		s.tendErasure() // or a heavy load would add seconds of writes to its count
		return
	}
	if t.Every != 0 && applied >= t.lastCut+t.Every {
		t.lastCut, t.target = applied, applied-min(applied, t.Keep)
	}
	upTo := min(max(t.target, s.erasure.through), applied, max(hold, t.mayHold))
	if flushed := s.Backend.Flushed().Index; flushed < upTo {
		s.Backend.FlushSoon(upTo)
		upTo = flushed
	}
	if upTo >= s.FirstIndex() {
		s.history.trim(upTo)
		s.Log.Trim(upTo)
	}
	s.saveBoundaries()
}

func (s *Store) measureLog(hold uint64, awaited []uint64) {
	t := &s.trimmer
	t.measured, t.mayHold = time.Now(), 0
	_, inUse := s.Backend.Size()
	if t.Every == 0 {
		retained := s.retained(inUse, awaited)
		now := workMark{s.Applier.Applied(), s.Applier.Written()}
		t.target = max(s.Log.KeepFrom(retained), t.work.keepFrom(now, difference.MostRatio*retained))
	}
	s.erasure.usual = s.retained(inUse, nil)
	s.tendErasure()
	if hold < max(t.target, s.erasure.through) {
		t.mayHold = s.Log.KeepFrom(s.roomToHold(inUse))
	}
}

// retained returns how many bytes of log to keep beside a file of this size.
func (s *Store) retained(file int64, awaited []uint64) int64 {
	t := &s.trimmer
	bytes := min(max(file, t.minRetained), t.maxRetained)
	for _, index := range awaited {
		// The voter may not have synced all that it last reported.
		needed := s.Log.Weight(index, math.MaxUint64) + t.minRetained
		if needed > bytes && index+1 >= s.FirstIndex() && needed <= min(file/replayShare, s.roomToHold(file)) {
			bytes = needed
		}
	}
	return bytes
}

func (s *Store) roomToHold(file int64) int64 {
	return s.trimmer.mostHeld(file, s.LogSize(), vfs.Free(s.Dir.Live().Log()))
}

// LogSize returns the bytes of the entries that the log keeps.
func (s *Store) LogSize() int64 { return s.Log.Weight(0, math.MaxUint64) }

// mostHeld returns how many bytes of log a peer may hold, given those of the file, of the log, and free on its disk.
func (t *trimmer) mostHeld(file, log, free int64) int64 {
	room := log + min(free, math.MaxInt64-log)
	return min(max(heldFiles*file, t.leastHeld), room-room/spareShare)
}

// OutweighsFile reports whether it is cheaper to fetch a file than to apply the log as far as index.
func (s *Store) OutweighsFile(index uint64) bool {
	applied := s.Applier.Applied()
	if most := s.trimmer.MostUnapplied; most != 0 {
		return index > applied+most
	}
	_, inUse := s.Backend.Size()
	return s.Log.Weight(applied, index) > max(inUse, maxRetained)
}
