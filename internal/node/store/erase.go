package store

// A value that an operator has erased from the storage file is still in the log, and must leave that within a bounded
// amount of later writes. Trimming by the log's own size does not give that: a rewrite is logged as a difference,
// and the log is kept longer for a voter that is away.

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

// leastBeforePurge is how much is written before the log leaves its files, so that a start alone costs nothing.
const leastBeforePurge = 1 << 20

// An erasure follows the entries that are to leave the log.
type erasure struct {
	// asked is set until the log has been told, and open from then until no trim is due any more.
	asked, open atomic.Bool
	// written counts the bytes that clients have sent while either was set.
	written atomic.Int64

	// The rest belongs to Trim.

	// usual is how many bytes the log usually keeps.
	usual int64
	// toldAt is what had been written when the log was last told.
	toldAt int64
	// moving is set while the log is leaving its files.
	moving bool
	// due has the trims to come, the first first. Each waits for a count of its own, so that none cuts the log short.
	due []dueTrim
	// through is the index to trim to.
	through uint64
}

// A dueTrim goes as far as an index, once so many bytes have been written.
type dueTrim struct {
	through uint64
	written int64
}

// EraseLog has all that the log holds now deleted, once as much has been written as it usually keeps.
// Only a peer that is catching up delays that. A start does the same, since the last run may have been asked.
func (s *Store) EraseLog() { s.erasure.asked.Store(true) }

func (e *erasure) count(entries []*raftpb.Entry) {
	if e.asked.Load() || e.open.Load() {
		bytes := 0
		for _, entry := range entries {
			bytes += state.Command(entry.GetData()).WholeBytes()
		}
		e.written.Add(int64(bytes))
	}
}

func (s *Store) tendErasure() {
	e := &s.erasure
	if !e.asked.Load() && !e.open.Load() {
		return
	}
	written := e.written.Load()
	if e.asked.Load() && written-e.toldAt >= min(leastBeforePurge, e.usual) {
		e.open.Store(true)
		e.asked.Store(false)
		e.toldAt, e.moving = written, true
		s.Log.Purge()
	}
	if e.moving {
		if end, moved := s.Log.PurgeEnd(); moved {
			e.moving, e.due = false, append(e.due, dueTrim{end, written + e.usual})
		}
	}
	for len(e.due) > 0 && e.due[0].written <= written {
		e.through, e.due = e.due[0].through, e.due[1:]
	}
	e.open.Store(e.moving || len(e.due) > 0)
}
