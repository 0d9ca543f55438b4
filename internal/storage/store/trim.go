package store

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// By default the log keeps as many bytes as the storage file has, within
	// these bounds: past that, sending the file is cheaper than the log.
	minRetained = 64 << 20
	maxRetained = 512 << 20
	// maxHeld caps the log while a peer that is catching up holds it. It is
	// over five minutes of the Tidewater writes.
	maxHeld = 2 << 30
	// flushTimeout bounds the wait for a flush that trimming asked for.
	flushTimeout = 10 * time.Second
)

// NoHold is the hold to pass to Trim when no peer is catching up.
const NoHold = math.MaxUint64

// Retention sets how much log is kept. With Every at zero it is kept by size.
// Otherwise it is cut back to its last Keep entries after each Every entries.
type Retention struct{ Every, Keep uint64 }

type trimmer struct {
	Retention
	lastCut, target uint64
	measured        time.Time // when the log's size was last taken, which is not free

	flushing atomic.Bool
	flushes  sync.WaitGroup
}

// Trim drops the entries that are no longer needed. It goes no further than
// applied, nor than the storage file, and spares the entries after hold if it
// can. It does not block, and must not be called concurrently.
func (s *Store) Trim(applied, hold uint64) {
	t := &s.trimmer
	switch {
	case t.Every == 0 && time.Since(t.measured) < time.Second:
		return
	case t.Every == 0:
		t.measured = time.Now()
		_, inUse := s.Backend.Size()
		t.target = s.Log.KeepFrom(min(max(inUse, minRetained), maxRetained))
	case applied >= t.lastCut+t.Every:
		t.lastCut, t.target = applied, applied-min(applied, t.Keep)
	}
	upTo := min(t.target, applied)
	if hold < upTo {
		upTo = min(upTo, max(hold, s.Log.KeepFrom(maxHeld)))
	}
	if flushed := s.Backend.Flushed().Index; flushed < upTo {
		upTo = flushed
		s.flushSoon()
	}
	if upTo >= s.FirstIndex() {
		s.history.trim(upTo)
		s.Log.Trim(upTo)
	}
	s.saveLandmarks()
}

func (s *Store) flushSoon() {
	t := &s.trimmer
	if t.flushing.Swap(true) {
		return
	}
	t.flushes.Go(func() {
		defer t.flushing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		_ = s.Backend.Flush(ctx) // a failed flush reaches Options.Fail
	})
}
