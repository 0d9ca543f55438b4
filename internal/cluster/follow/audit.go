package follow

// What a read replica learns of the voters' audits. It comes down the tree.

import (
	"github.com/swapline/swapline/internal/cluster/raftnode"
)

// An Auditor decides whether a read replica's state, which is a copy of some voter's, is in dispute.
type Auditor interface {
	// VotersDiffer says that voters are in dispute from index on, or were.
	VotersDiffer(index uint64)
	// Replaced says that the state has given way to a file, which no replica in dispute
	// sends. Its donor had come through the disputes up to cleared.
	Replaced(cleared uint64)
}

// Attached reports whether this replica has the backlog of an upstream that is fit.
func (f *Follower) Attached() bool { return f.attached.Load() }

// Ballots returns the voters' verdict. It stands as the one ballot of the voter at the top.
func (f *Follower) Ballots(own raftnode.Ballot) (ballots map[uint64]raftnode.Ballot, voters []uint64) {
	p := f.Position()
	if len(p.Path) == 0 {
		return nil, nil
	}
	return map[uint64]raftnode.Ballot{p.Path[0]: p.Audit}, p.Path[:1]
}
