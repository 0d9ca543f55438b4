package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/store"
)

// storage shows the log to raft.
type storage struct {
	store *store.Store
	// initial is the membership at the index that raft starts from.
	initial *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.store.Log.HardState(), s.initial, nil
}

// Entries stops the node on an unreadable entry. Raft must not go on without
// it, so the error unwinds to drive.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.store.Log.Entries(lo, hi, maxSize)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(unreadable{err})
	}
	return entries, err
}

func (s storage) Term(index uint64) (uint64, error) { return s.store.Log.Term(index) }
func (s storage) FirstIndex() (uint64, error)       { return s.store.Log.FirstIndex() }
func (s storage) LastIndex() (uint64, error)        { return s.store.Log.LastIndex() }

// Snapshot names no file, only the oldest index from which the log can
// continue. The follower fetches a file at least that new (see transfer.go).
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	index := s.store.FirstIndex() - 1
	term, err := s.store.Log.Term(index)
	if err != nil || index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}, nil
}

// unreadable is the panic that carries a failed read out through raft.
type unreadable struct{ err error }
