package store

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// history is that of the file and the log together. It is kept in memory, so that comparing reads no disk.
type history struct {
	mu    sync.Mutex
	known epoch.History // but for its digests
	// digests cover the log. They are summed from an arbitrary start, and mean nothing to a peer until the file has anchored them.
	digests  epoch.Digests
	anchored bool

	// unsaved is set when the identity may lack term boundaries or an epoch that the log no longer has.
	unsaved, saving atomic.Bool
	saves           sync.WaitGroup
}

func (h *history) update(change func(epoch.History) epoch.History) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.known = change(h.known)
}

// anchor takes the file's digest, if it has one.
func (h *history) anchor(file epoch.Digests) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.anchored {
		h.digests, h.anchored = h.digests.Anchor(file)
	}
}

// restart takes a file's history, and the digests of a log that has the file's last entry.
func (h *history) restart(file epoch.History, logged epoch.Digests) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.known = file.Undigested()
	h.digests, h.anchored = logged.Anchor(file.Digests)
}

// trim learns that the log drops its entries up to index.
func (h *history) trim(index uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.digests = h.digests.Since(index)
	h.unsaved.Store(true)
}

// History returns which entries this disk has, in its file or its log. A member that has none yet
// takes those of the leader that admitted it, so that the other side of a fork cannot take it over.
func (s *Store) History() epoch.History {
	s.history.mu.Lock()
	defer s.history.mu.Unlock()
	if s.history.known.Last == 0 {
		return s.Identity().Admitted
	}
	known := s.history.known
	if s.history.anchored {
		known.Digests = s.history.digests
	}
	return known
}

// DigestedFor prepares this disk's history for a comparison with one that may end before the log begins.
func (s *Store) DigestedFor(own, other epoch.History) epoch.History {
	view := s.Backend.Pin()
	defer view.Release()
	own, _ = state.DigestedFor(view, own, other) // the store is told of a failed read
	return own
}

// Append adds entries and hard state to the log, as [raftlog.Log.Append] does, and to the history.
func (s *Store) Append(entries []*raftpb.Entry, hard *raftpb.HardState) {
	s.erasure.count(entries)
	s.history.update(func(h epoch.History) epoch.History {
		s.Log.Append(entries, hard)
		s.history.digests = datadir.Digest(s.history.digests, entries)
		if h = datadir.Extend(h, entries); hard != nil {
			h.Committed = min(hard.GetCommit(), h.Last)
		}
		return h
	})
}

// Recall takes the term boundaries that came with the offer of a file which has been swapped in.
func (s *Store) Recall(boundaries []epoch.TermBoundary) {
	s.history.update(func(h epoch.History) epoch.History { return h.Recall(boundaries) })
	s.history.unsaved.Store(true)
	s.saveBoundaries()
}

// restartHistory takes that of a file. Its last entry is the last of the log, or of the part of the log that is yet to be added.
func (s *Store) restartHistory(file backend.Reader, logged []epoch.TermBoundary, digests epoch.Digests) error {
	own, err := state.Epochs(file)
	s.history.restart(own.Recall(logged).Recall(s.Identity().Landmarks), digests)
	s.history.unsaved.Store(true)
	return err
}

// loadHistory reads the history from the file and the log, which continues from that.
func (s *Store) loadHistory(logged []epoch.TermBoundary) error {
	view := s.Backend.Pin()
	defer view.Release()
	digests, err := s.loggedDigests()
	if err != nil {
		return err
	}
	if err := s.restartHistory(view, logged, digests); err != nil || view.Mark().Index == 0 {
		return err
	}
	h := s.History().Undigested()
	if newest := h.Newest(); newest.Opened != 0 && newest.First >= s.FirstIndex() {
		first, err := s.Log.Entries(newest.First, newest.First+1, 0)
		if err != nil {
			return err
		}
		if epoch.Compare(h, datadir.Extend(h, first)) == epoch.Forked {
			return &Doubt{Reason: "the log and the storage file are of different histories", Keep: true}
		}
	}
	for _, e := range s.loggedTerms().Since(h.Last).Epochs[1:] {
		first, err := s.Log.Entries(e.First, e.First+1, 0)
		if err != nil {
			return err
		}
		h = datadir.Extend(h, first)
	}
	h.Committed, h.Last = s.Log.HardState().GetCommit(), s.LastIndex()
	s.history.update(func(epoch.History) epoch.History { return h })
	return nil
}

// loggedDigests returns those of the whole log, which must be at rest.
func (s *Store) loggedDigests() (epoch.Digests, error) {
	if digests, ok := s.Log.TakeDigests(); ok {
		return digests, nil
	}
	const pieceBytes = 4 << 20
	next, end := s.FirstIndex(), s.LastIndex()+1
	digests := epoch.DigestAt(next-1, 0)
	for next < end {
		entries, err := s.Log.Entries(next, end, pieceBytes)
		if err != nil {
			return epoch.Digests{}, err
		}
		digests, next = datadir.Digest(digests, entries), next+uint64(len(entries))
	}
	return digests, nil
}

// loggedTerms returns where each term begins in the log, which must be at rest. The epochs have no IDs.
func (s *Store) loggedTerms() epoch.History {
	termAt := func(index uint64) uint64 {
		term, _ := s.Log.Term(index) // it is in the log
		return term
	}
	h := epoch.History{Last: s.LastIndex()}
	for first := s.FirstIndex() - 1; first <= h.Last; {
		term := termAt(first)
		h.Epochs = append(h.Epochs, epoch.Epoch{First: first, Term: term})
		first += uint64(sort.Search(int(h.Last-first+1), func(i int) bool { return termAt(first+uint64(i)) > term }))
	}
	h.Committed = min(s.Log.HardState().GetCommit(), h.Last)
	return h
}

// loggedBoundaries returns those of the log's committed entries, among which are all up to the file's last if the log has that.
func (s *Store) loggedBoundaries(file backend.Mark) []epoch.TermBoundary {
	h := s.loggedTerms()
	if h.At(file.Index).Term == file.Term {
		h.Committed = max(h.Committed, file.Index)
	}
	return slices.Insert(h.TermBoundaries(), 0, epoch.TermBoundary{Index: h.Epochs[0].First, Term: h.Epochs[0].Term})
}

// saveBoundaries does not block. Trimming does not wait for it, since a full disk may need the room first.
func (s *Store) saveBoundaries() {
	h := &s.history
	if !h.unsaved.Load() || h.saving.Swap(true) {
		return
	}
	h.unsaved.Store(false)
	h.saves.Go(func() {
		defer h.saving.Store(false)
		if s.Applier.Applied() == 0 {
			return
		}
		known, provenance, saved := s.History().TermBoundaries(), s.provenance(), s.Identity()
		sameProvenance := provenance.Epoch == saved.Provenance.Epoch &&
			provenance.Lineage.Name == saved.Provenance.Lineage.Name
		if slices.Equal(known, saved.Landmarks) && saved.Admitted.Last == 0 && sameProvenance {
			return
		}
		err := s.UpdateIdentity(func(id *datadir.Identity) {
			id.Landmarks, id.Admitted, id.Provenance = known, epoch.History{}, provenance
		})
		if err != nil {
			h.unsaved.Store(true)
		}
	})
}

func (s *Store) provenance() datadir.Provenance {
	return datadir.Provenance{Store: s.FileStoreID(), Lineage: s.Lineage(), Epoch: s.History().At(s.FirstIndex() - 1)}
}
