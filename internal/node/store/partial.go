package store

import (
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Partial reports whether the file holds only the keys under Prefixes. The log then stays empty.
func (s *Store) Partial() bool { return len(s.Prefixes) > 0 }

// checkPrefixes has a read replica start afresh if its file holds other keys than it should.
func (s *Store) checkPrefixes(file backend.Reader) error {
	held, err := state.PrefixesOf(file)
	if err != nil || file.Mark().Index == 0 || slices.Equal(held, s.Prefixes) {
		return err
	}
	doubt := &Doubt{Reason: fmt.Sprintf("the storage file was made for --follow-prefix %q, which is now %q", held, s.Prefixes)}
	if id := s.Identity(); id.ReadReplica {
		members, _ := state.Members(file) // only a hint
		doubt.Successor = &datadir.Identity{Cluster: id.Cluster, Members: members, ReadReplica: true}
	}
	return doubt
}

// Advance is Append for a partial file. It adds a delta to the history, and has it applied. done is called on the applier.
func (s *Store) Advance(d *state.Delta, done func()) {
	s.history.update(func(h epoch.History) epoch.History {
		if h.Committed, h.Last = d.Index, d.Index; d.Epochs != nil {
			h.Epochs = d.Epochs
		}
		s.history.digests, s.history.anchored = epoch.DigestAt(d.Index, d.Sum), true
		return h
	})
	s.Applier.EnqueueDelta(d, done)
}
