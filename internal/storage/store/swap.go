package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/snapshot"
	"github.com/swapline/swapline/internal/wait"
)

const (
	donorDialTimeout = time.Second
	// fullDiskRetry is how often a log write that found no room is tried again.
	fullDiskRetry = 100 * time.Millisecond
)

// Fetch is steps 1 and 2 of a swap: it has a peer send a file at minIndex or
// later, and stages it. The caller must Swap the file in or discard it.
func (s *Store) Fetch(ctx context.Context, network *peer.Network, donor peer.Address, minIndex uint64) (snapshot.File, error) {
	dialCtx, cancel := context.WithTimeout(ctx, donorDialTimeout)
	conn, err := network.Dial(dialCtx, donor, peer.Snapshot)
	cancel()
	if err != nil {
		return snapshot.File{}, err
	}
	defer conn.Close()
	return s.Receiver.Fetch(ctx, conn, minIndex)
}

// Swap is steps 3 and 4: it makes a staged file the truth and publishes it.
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
	return s.Applier.Install(ctx, file)
}

// AlignLog makes the log continue from the storage file. The file is ahead
// after a crash in the middle of a swap, or after one that lost the unsynced
// end of the log. Everything in it is committed, so nothing is lost with a
// log that disagrees.
func (s *Store) AlignLog() error {
	mark := s.Backend.Flushed()
	if term, err := s.Log.Term(mark.Index); err != nil || term != mark.Term {
		if err := s.Log.Reset(mark.Index, mark.Term); err != nil {
			return err
		}
	}
	stored := s.Log.HardState()
	term, vote := stored.GetTerm(), stored.GetVote()
	if term < mark.Term {
		term, vote = mark.Term, 0
	}
	commit := min(max(stored.GetCommit(), mark.Index), s.LastIndex())
	s.Log.Append(nil, &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit})
	return nil
}

// SyncLog makes everything appended so far durable, waiting out a full disk.
func (s *Store) SyncLog(ctx context.Context) error {
	for warned := false; ; warned = true {
		err := s.Log.Sync()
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
