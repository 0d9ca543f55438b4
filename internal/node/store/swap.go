package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// Fetch is a swap's send and stage: it has a peer send a file at minIndex or
// later, and stages it. The caller must Swap the file in or discard it.
// The error matches [epoch.ErrForked] if the file has not gone on from this disk's history. It is also
// a [Doubt] if only the states differ, which is no conflict: the file then has all of this disk's entries.
func (s *Store) Fetch(ctx context.Context, network *peer.Network, donor peer.Address, minIndex uint64) (file snapshot.File, err error) {
	conn, err := network.Dial(ctx, donor, peer.Snapshot)
	for conn != nil {
		s.lastDonor = donor
		file, err = s.Receiver.Fetch(ctx, conn, minIndex)
		worth, resumable := s.Receiver.Resumable()
		if !resumable {
			break
		}
		conn = redial(ctx, network, donor, worth+redialTime+redialTrips*network.RoundTrip(donor))
	}
	if err == nil {
		if err = s.requireContinuation(file.View()); err != nil {
			file.Discard()
		}
	}
	return file, err
}

// requireContinuation refuses a file that may lack what this disk has committed. Watchers would go on from it in silence.
func (s *Store) requireContinuation(file backend.Reader) error {
	theirs, err := state.Epochs(file)
	if err != nil {
		return err
	}
	view := s.Backend.Pin()
	defer view.Release()
	own, before, after := s.History(), view.Mark(), file.Mark()
	last, err := state.MilestoneOf(view)
	if err != nil {
		return err
	}
	lacksRevisions, err := last.LackedBy(file)
	lacksRevisions = lacksRevisions || after.Index >= before.Index && after.Revision < before.Revision
	relation := epoch.Compare(own, theirs)
	// The log goes further than the view, and need not end in revisions.
	for _, index := range [...]uint64{own.Committed, own.Last} {
		earlier, readErr := state.DigestedFor(file, theirs, own.DigestedAt(index))
		err = errors.Join(err, readErr)
		if epoch.Compare(own, earlier) == epoch.Forked {
			relation = epoch.Forked
		}
	}
	digests, readErr := state.DigestAt(file, last.Index)
	err = errors.Join(err, readErr)
	switch {
	case err != nil:
		return err
	case lacksRevisions && relation != epoch.Forked && last.ReachedBy(digests):
		return Forked("this disk's state differs from that of a newer file, though both have the same entries")
	case lacksRevisions || relation == epoch.Forked:
		return fmt.Errorf("%w: this disk has writes that a newer file lacks", epoch.ErrForked)
	case relation == epoch.Unknown && own.At(own.Committed).ID != 0:
		if wentOn, err := state.WentOnFrom(file, own); wentOn || err != nil {
			return err
		}
		return fmt.Errorf("%w: nothing shows that it has gone on from this disk, which has missed over %d elections",
			epoch.ErrForked, epoch.Kept)
	}
	return nil
}

// redial returns nil if the donor cannot be reached within limit.
func redial(ctx context.Context, network *peer.Network, donor peer.Address, limit time.Duration) *peer.Conn {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for wait.Sleep(ctx, redialPause) {
		if conn, err := network.Dial(ctx, donor, peer.Snapshot); err == nil {
			return conn
		}
	}
	return nil
}

// Unfinished returns the donor that can send the rest of a file, if there is
// one. It must not be called during a Fetch.
func (s *Store) Unfinished() (donor peer.Address, ok bool) {
	_, ok = s.Receiver.Resumable()
	return s.lastDonor, ok
}

// Swap is commit and publish: it makes a staged file the truth and publishes it.
// Nothing may be appended to the log meanwhile. There is no way back from an
// error: the replica must stop, and a restart finds the old file or the new.
func (s *Store) Swap(ctx context.Context, file *backend.Staged) error {
	mark := file.Mark()
	// The term and vote go first, so that no restart finds a file from a term
	// that the replica has forgotten voting in.
	if err := s.SyncLog(ctx); err != nil {
		return err
	}
	if err := s.noteVersionOf(file.View()); err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return fmt.Errorf("commit the file at index %d: %w", mark.Index, err)
	}
	if err := s.Log.Reset(mark.Index, mark.Term); err != nil {
		return fmt.Errorf("reset the log to index %d: %w", mark.Index, err)
	}
	if err := s.restartHistory(file.View(), s.History().TermBoundaries(), epoch.DigestAt(mark.Index, 0)); err != nil {
		return err
	}
	return s.Applier.Install(ctx, file, nil)
}

// Overtake is [Store.Swap] for a file whose entries the log has, and knows to be committed. The log goes on
// as it is, so a restart finds what it would if the applier had got there itself. origin is for [Store.NoteOrigin].
// After an error the old file goes on, unless the store has failed, and the caller must discard the new one.
func (s *Store) Overtake(ctx context.Context, file *backend.Staged, origin uint64) error {
	if err := s.requireContinuation(file.View()); err != nil {
		return err
	}
	index := file.Mark().Index
	return s.Applier.Install(ctx, file, func() error {
		if s.Applier.Applied() >= index {
			return backend.ErrStale
		}
		if err := errors.Join(s.NoteOrigin(origin, index), s.versionRaised(file.View())); err != nil {
			return err
		}
		return file.Commit()
	})
}

// AlignLog makes the log continue from the storage file. The file is ahead
// after a crash in the middle of a swap, or after one that lost the unsynced
// end of the log. Everything in it is committed, so nothing is lost with a
// log that disagrees.
func (s *Store) AlignLog() error {
	mark := s.Backend.Flushed()
	logged := s.loggedBoundaries(mark)
	if term, err := s.Log.Term(mark.Index); err != nil || term != mark.Term {
		s.history.unsaved.Store(true)
		if err := s.Log.Reset(mark.Index, mark.Term); err != nil {
			return err
		}
	} else if err := s.dropUncommitted(mark); err != nil {
		return err
	}
	stored := s.Log.HardState()
	term, vote := stored.GetTerm(), stored.GetVote()
	if term < mark.Term {
		term, vote = mark.Term, 0
	}
	commit := min(max(stored.GetCommit(), mark.Index), s.LastIndex())
	s.Log.Append(nil, &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit})
	return s.loadHistory(logged)
}

// dropUncommitted is for a member that has become a read replica, whose log may have only committed entries.
func (s *Store) dropUncommitted(file backend.Mark) error {
	commit := max(s.Log.HardState().GetCommit(), file.Index)
	if !s.Identity().WasMember || s.LastIndex() <= commit {
		return nil
	}
	s.history.unsaved.Store(true)
	if commit == file.Index {
		return s.Log.Reset(file.Index, file.Term)
	}
	last, err := s.Log.Entries(commit, commit+1, 0)
	if err != nil {
		return err
	}
	s.Log.Append(last, nil) // in place of itself and all that follow
	return s.Log.Sync()
}

// SyncLog makes everything appended so far durable, waiting out a full disk.
func (s *Store) SyncLog(ctx context.Context) error { return s.untilThereIsRoom(ctx, s.Log.Sync) }

// SyncLogUnmarked is SyncLog by [raftlog.Log.SyncUnmarked].
func (s *Store) SyncLogUnmarked(ctx context.Context) error {
	return s.untilThereIsRoom(ctx, s.Log.SyncUnmarked)
}

func (s *Store) untilThereIsRoom(ctx context.Context, sync func() error) error {
	for warned := false; ; warned = true {
		err := sync()
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if !warned {
			s.logger.Error("the disk is full: this replica saves nothing until there is room", "dir", s.Dir.Path())
		}
		if !wait.Sleep(ctx, fullDiskRetry) {
			return context.Cause(ctx)
		}
	}
}
