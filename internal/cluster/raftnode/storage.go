package raftnode

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// storage shows the log to raft, which reads it inside drive. Entries that have
// left memory are read outside: by a catch-up for a follower (see catchup.go), and
// ahead of the applier (see backlog.go).
type storage struct {
	node *Node
	// initial is the membership at the index that raft starts from.
	initial *raftpb.ConfState
	// applying is set while raft collects entries for the applier.
	applying bool
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.node.Store.Log.HardState(), s.initial, nil
}

// Entries returns nothing when a leader wants old entries for a follower. Raft
// then sends an empty append, as it does when the follower's window is full.
func (s *storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	n := s.node
	entries, err := n.Store.Log.Recent(lo, hi, maxSize)
	switch {
	case err != nil || len(entries) > 0:
		return entries, err
	case s.applying:
		return s.forApplier(lo, hi)
	case n.raft.BasicStatus().RaftState == raft.StateLeader:
		n.catchUps.due = true
		return nil, nil
	}
	return s.read(lo, hi, maxSize) // a node that is told to campaign looks for membership changes
}

// forApplier must return an entry, so it reads one here if none has been read ahead.
func (s *storage) forApplier(lo, hi uint64) ([]*raftpb.Entry, error) {
	if entries := s.node.backlog.take(lo, hi); len(entries) > 0 {
		return entries, nil
	}
	return s.read(lo, lo+1, 0)
}

// read stops the node on an unreadable entry. Raft must not go on without it,
// so the error unwinds to drive.
func (s *storage) read(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.node.Store.Log.Entries(lo, hi, maxSize)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(unreadable{err})
	}
	return entries, err
}

func (s *storage) Term(index uint64) (uint64, error) { return s.node.Store.Log.Term(index) }
func (s *storage) FirstIndex() (uint64, error)       { return s.node.Store.Log.FirstIndex() }
func (s *storage) LastIndex() (uint64, error)        { return s.node.Store.Log.LastIndex() }

// Snapshot names no file, only the oldest index from which the log can
// continue. The follower fetches a file at least that new (see transfer.go).
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	index := s.node.Store.FirstIndex() - 1
	term, err := s.node.Store.Log.Term(index)
	if err != nil || index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}, nil
}

// unreadable is the panic that carries a failed read out through raft.
type unreadable struct{ err error }
