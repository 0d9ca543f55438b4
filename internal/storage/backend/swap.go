package backend

import (
	"errors"
	"fmt"
	"time"
)

// A swap has five steps. The first two are slow and touch nothing live; the
// two that change the replica's state take the same time at any file size.
//
//	step       where                        a crash after it restarts on
//	1 send     Checkpoint, on the donor     the old file
//	2 stage    Stage, Staging.Finish        the old file
//	3 commit   Staged.Commit                the new file
//	4 publish  Handle.Install               the new file
//	5 retire   the old generation's flusher the new file

// ErrStale refuses a snapshot that is older than the published state.
var ErrStale = errors.New("the snapshot is older than the applied state")

// Staged is a complete, synced and verified snapshot file that is not live yet.
// It ends with Commit and Install, or with Discard.
type Staged struct {
	handle *Handle
	base   *base
	event  Event

	committed bool // under Handle.mu
}

// Mark returns the state that the file holds.
func (s *Staged) Mark() Mark { return s.base.mark }

// Size returns the file's size in bytes.
func (s *Staged) Size() int64 { return s.base.usage.File }

// View reads the file, until Install or Discard.
func (s *Staged) View() Reader { return s.base.reader() }

// Commit makes the file the one that a restart opens: it is the swap's one
// commit point. It may run on any goroutine, and Install must follow.
//
// After an error, Discard. The old state is then in force, unless Options.Fail
// has been called: in that case a restart may find either.
func (s *Staged) Commit() error {
	h, began := s.handle, time.Now()
	number, err := s.takeNumber()
	if err != nil {
		return err
	}
	if unsure, err := h.commitAs(s.base.file, number, stepInstallRename, stepInstallSyncDir); err != nil {
		if unsure { // a restart might find either generation, so neither may go on
			h.fail(err)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		s.committed = false
		return err
	}
	s.event.Commit = time.Since(began)
	h.logStep("commit", s.Mark().Index, s.Size(), s.event.Commit)
	return nil
}

// takeNumber gives the file a generation number above all others.
func (s *Staged) takeNumber() (uint64, error) {
	h := s.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return 0, h.err
	}
	if _, pending := h.staged[s]; !pending || s.committed {
		return 0, errors.New("the snapshot was already committed or discarded")
	}
	newest := h.view.Load().mark.Index
	for other := range h.staged {
		if other.committed {
			newest = max(newest, other.Mark().Index)
		}
	}
	if s.Mark().Index < newest {
		return 0, fmt.Errorf("%w: index %d, against %d", ErrStale, s.Mark().Index, newest)
	}
	s.committed = true
	h.lastNumber++
	return h.lastNumber, nil
}

// Install publishes a committed snapshot, so that the applied index is the
// snapshot's. Only the applier may call it, between two batches, and in the
// order of the commits.
//
// It swaps one pointer and waits for nothing. Reads of the old file finish on
// it. Its unflushed changes are dropped, as the snapshot holds them all. Its
// flusher is told to stop, along with any compaction or defragmentation, and
// retires the file when the last reader has left.
func (h *Handle) Install(s *Staged) {
	began := time.Now()
	h.dropBatch()
	h.mu.Lock()
	old := h.view.Load()
	if _, pending := h.staged[s]; !pending || !s.committed || old.mark.Index > s.Mark().Index {
		h.mu.Unlock()
		panic(fmt.Sprintf("backend: Install of a snapshot at index %d that is not committed, or is behind index %d",
			s.Mark().Index, old.mark.Index))
	}
	delete(h.staged, s)
	h.startGeneration(s.base).replaying.Store(true)
	h.mu.Unlock()

	s.event.Publish = time.Since(began)
	h.history.add(s.event)
	h.metrics.installs.Inc()
	h.metrics.publishSeconds.Observe(s.event.Publish.Seconds())
	h.logStep("publish", s.Mark().Index, s.Size(), s.event.Publish)
}

// Discard drops a snapshot that will not be installed, in the background. It
// does nothing after Install or Discard, and leaves a committed file on disk.
func (s *Staged) Discard() {
	h := s.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, pending := h.staged[s]; pending {
		delete(h.staged, s)
		h.workers.Go(func() { h.drop(s.base) })
	}
}

func (h *Handle) logStep(step string, index uint64, bytes int64, took time.Duration) {
	h.opts.Logger.Info("swap: "+step, "index", index, "bytes", bytes, "duration", took)
}
