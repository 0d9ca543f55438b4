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
	// asked is set until the log has been told, and open until it has been trimmed.
	asked, open atomic.Bool
	// written counts the bytes that clients have sent since it was opened.
	written atomic.Int64
	// through is the index to trim to. It belongs to Trim.
	through uint64
}

// EraseLog has all that the log holds now deleted, at the latest once as much has been written as it usually keeps.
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

// tendErasure takes how many bytes the log usually keeps. A second request joins the first, and so delays nothing.
func (s *Store) tendErasure(usual int64) {
	e := &s.erasure
	if e.asked.Load() && e.written.Load() >= min(leastBeforePurge, usual) {
		e.open.Store(true)
		e.asked.Store(false)
		s.Log.Purge()
	}
	if !e.open.Load() || e.written.Load() < usual {
		return
	}
	if end, ok := s.Log.PurgeEnd(); ok {
		e.through = end
		e.open.Store(false)
		e.written.Store(0)
	}
}
