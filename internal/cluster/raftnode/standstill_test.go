package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The voter that waived has not yet noticed the leader that came and went, or its report is old.
func TestAWaiverElectsOnlyOneLeader(t *testing.T) {
	for name, want := range map[string]raft.StateType{"unspent": raft.StateLeader, "spent": raft.StateCandidate} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			given := waiver(r.standstill.latestTerm() + 1)
			r.drive(func() { r.standstill.waiver = given })
			term := uint64(1)
			if name == "spent" {
				term = 2
				r.hear(raftpb.MsgApp, 3, term, entriesAfter(1, 1, term, 1, 1))
				r.sync()
			}
			r.hear(raftpb.MsgTimeoutNow, 3, term, &raftpb.Message{})
			r.sync()
			r.hear(raftpb.MsgVoteResp, 2, r.Store.Log.HardState().GetTerm(), &raftpb.Message{RejectHint: new(hintUnproven)})
			r.expectState(want)
		})
	}
}
