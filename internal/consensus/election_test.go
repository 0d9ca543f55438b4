package consensus

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/store/storetest"
)

// timeOut ticks for longer than any election timeout, and returns the node's role then.
func (r *rig) timeOut() (role raft.StateType) {
	r.drive(func() {
		clear(r.lastHeard)
		for range 3 * r.ElectionTimeout / r.HeartbeatInterval {
			r.tickClocks()
		}
		role = r.raft.BasicStatus().RaftState
	})
	return role
}

// fallBehindWith leaves a frame from a peer unhandled.
func (r *rig) fallBehindWith(id uint64) {
	in := new(inlet)
	in.handling.Store(true)
	r.inlets.Store(id, in)
}

func TestAFollowerThatIsBehindWithItsLeadersMessagesDoesNotCampaign(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.expectSent(2, raftpb.MsgHeartbeatResp, "term 2, index 0")
	r.fallBehindWith(2)
	r.drive(func() { clear(r.lastHeard); r.tickClocks() })
	r.expectSent(2, raftpb.MsgHeartbeatResp, "term 2, index 0")
	storetest.Equal(t, "role while behind with the leader", r.timeOut(), raft.StateFollower)

	r.inlets.Clear()
	r.fallBehindWith(3)
	storetest.Equal(t, "role once the leader is silent", r.timeOut(), raft.StatePreCandidate)
}

func TestALeaderThatIsBehindWithItsFollowersMessagesStays(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.fallBehindWith(2)
	storetest.Equal(t, "role while behind with a follower", r.timeOut(), raft.StateLeader)
	r.inlets.Clear()
	storetest.Equal(t, "leads once all are silent", r.timeOut() == raft.StateLeader, false)
}
