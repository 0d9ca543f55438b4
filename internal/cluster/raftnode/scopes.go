package raftnode

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
)

// scopes keeps each stamped command within its [state.Scope], on which package ledger relies. It is used inside drive.
type scopes struct {
	// open is the earliest scope that no marker in this leader's log has closed.
	open state.Scope
}

// sift returns the entries that a leader may append after its last index, and the places of the others.
func (s *scopes) sift(entries []*raftpb.Entry, term, last uint64) (admitted []*raftpb.Entry, refused []int) {
	if s.open.Term != term {
		s.open = state.Scope{Term: term}
	}
	admitted = entries[:0]
	for i, e := range entries {
		if e.GetType() != raftpb.EntryNormal || s.admits(e.GetData(), last) {
			admitted = append(admitted, e)
		} else {
			refused = append(refused, i)
		}
	}
	return admitted, refused
}

func (s *scopes) admits(command state.Command, last uint64) bool {
	switch stamp, stamped := command.Stamp(); {
	case !stamped:
		return true
	case stamp.Term != s.open.Term || stamp.After > last:
		return false
	case command.Closes():
		s.open.After = max(s.open.After, stamp.After+1)
		return true
	default:
		return stamp.After >= s.open.After
	}
}
