package raftnode

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/witness"
	"github.com/swapline/swapline/internal/compat"
)

// Each rig is another run, so rivals that know the same runs agree, and a restart changes the term.
func TestACandidatesTermDependsOnlyOnItsElectionAndTheVotersRuns(t *testing.T) {
	for runs, term := range map[uint64]uint64{0: 1_000_001, 7: 1_000_008, termsPerElection - 3: 1_999_998} {
		t.Run(fmt.Sprint(runs), func(t *testing.T) {
			r := startRigAt(t, compat.Third, true)
			r.peers.restarted(2, greeting{CounterReport: witness.CounterReport{Boot: runs - r.witness.Boot()}})
			r.peers.restarted(9, greeting{CounterReport: witness.CounterReport{Boot: 1}}) // which is no voter
			r.winPreVote()
			r.expectSent(2, raftpb.MsgVote)
			r.sync()
			r.expectSent(2, raftpb.MsgVote, fmt.Sprintf("term %d, index 1", term))
		})
	}
}

// Those who have heard of a rival's term, and have given no vote in it, would refuse a lower one.
func TestAPreVoteAsksAboutTheTermInWhichItsSenderWouldStand(t *testing.T) {
	r := startRigAt(t, compat.Third, true)
	r.peers.restarted(2, greeting{CounterReport: witness.CounterReport{Boot: 7 - r.witness.Boot()}})
	r.winPreVote()
	r.expectSent(2, raftpb.MsgPreVote, "term 1000008, index 1")
	r.sync()
	r.expectSent(2, raftpb.MsgVote, "term 1000008, index 1")
}

func TestTermsCountByOnesOnceEpochsHaveIDs(t *testing.T) {
	r := newRig(t)
	r.winPreVote()
	r.sync()
	r.expectSent(2, raftpb.MsgVote, "term 2, index 1")
}
