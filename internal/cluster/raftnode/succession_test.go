package raftnode

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

// hearFailedHandOver has leader 2 pass the lead to member 3, whose log has fallen behind.
func (r *rig) hearFailedHandOver() {
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 1, 1))
	r.hear(raftpb.MsgVote, 3, 3, &raftpb.Message{
		Index: new(uint64(1)), LogTerm: new(uint64(1)), Context: []byte("CampaignTransfer"),
	})
	r.sync()
}

// The rig's election timeout is ten minutes.
func TestAVoterThatRefusesASuccessorStandsSoon(t *testing.T) {
	r := newRig(t)
	r.hearFailedHandOver()
	r.await(func() bool { return r.raft.BasicStatus().RaftState == raft.StatePreCandidate })
}

func TestEveryVoterRemembersAFailedHandOverUntilThatSuccessorLeads(t *testing.T) {
	r := newRig(t)
	resting := func() (resting bool) {
		r.drive(func() { resting = r.Succession.attempts.resting(3) })
		return resting
	}
	r.hearFailedHandOver()
	r.hear(raftpb.MsgHeartbeat, 2, 4, &raftpb.Message{})
	storetest.Equal(t, "passed over under another leader", resting(), true)
	r.hear(raftpb.MsgHeartbeat, 3, 5, &raftpb.Message{})
	storetest.Equal(t, "passed over after it has led", resting(), false)
}

func TestEachFailedHandOverDoublesTheRest(t *testing.T) {
	a := attempts{}
	for _, want := range []time.Duration{20, 40, 80, 160, 320, 320} {
		a.note(1, time.Second)
		a.note(1, time.Second) // the leader hears of what it has begun
		storetest.Equal(t, "rest", a[1].rest, want*time.Second)
		a[1] = attempt{rest: a[1].rest}
	}
}
