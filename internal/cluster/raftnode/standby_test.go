package raftnode

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// appendsTo describes the appends that a member has been sent since the last call.
func (r *rig) appendsTo(id uint64) (described string) {
	r.links.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &id}) // marks the end
	for m := <-r.heard[id]; m.GetType() != raftpb.MsgTimeoutNow; m = <-r.heard[id] {
		if m.GetType() == raftpb.MsgApp {
			described += fmt.Sprintf("[%d entries after %d of term %d, commit %d]", len(m.GetEntries()), m.GetIndex(), m.GetLogTerm(), m.GetCommit())
		}
	}
	return described
}

// leadWithStandby has member 2 win the first race. No other follows, and no batch is late.
func (r *rig) leadWithStandby() {
	r.lead()
	r.drive(func() { r.standby.usual, r.standby.race.at = time.Hour, time.Now().Add(time.Hour) })
	r.appendsTo(2)
	r.appendsTo(3)
}

func TestAFollowerThatIsNotNeededGetsEntriesOnceTheyAreCommitted(t *testing.T) {
	r := newRig(t)
	r.leadWithStandby()
	first := r.write()
	r.write()
	storetest.Equal(t, "to the needed follower", r.appendsTo(2), "[1 entries after 2 of term 2, commit 2][1 entries after 3 of term 2, commit 2]")
	storetest.Equal(t, "to the other", r.appendsTo(3), "")
	r.sync()
	r.hear(raftpb.MsgAppResp, 2, 2, &raftpb.Message{Index: new(uint64(3))})
	must(t, <-first)
	storetest.Equal(t, "to the other, after a commit", r.appendsTo(3), "[1 entries after 2 of term 2, commit 3]")
	r.hear(raftpb.MsgAppResp, 2, 2, &raftpb.Message{Index: new(uint64(4))})
	storetest.Equal(t, "to the other, after the next", r.appendsTo(3), "[1 entries after 3 of term 2, commit 4]")
}

func TestALateBatchGoesToEveryone(t *testing.T) {
	r := newRig(t)
	r.leadWithStandby()
	r.drive(func() { r.standby.usual = time.Millisecond })
	outcome := r.write()
	r.await(func() bool { return r.standby.cautious > 0 })
	storetest.Equal(t, "to the other", r.appendsTo(3), "[1 entries after 2 of term 2, commit 2]")
	r.sync()
	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: new(uint64(3))})
	must(t, <-outcome)

	r.write()
	r.sync()
	r.hear(raftpb.MsgAppResp, 3, 2, &raftpb.Message{Index: new(uint64(4))})
	r.drive(func() { storetest.Equal(t, "the needed followers", fmt.Sprint(r.standby.needed), "[3]") })
}

func TestASuccessorIsSentAllThatWasHeldBack(t *testing.T) {
	r := newRig(t)
	r.leadWithStandby()
	r.write()
	r.drive(func() { r.raft.TransferLeader(3) })
	storetest.Equal(t, "to the successor", r.appendsTo(3), "[1 entries after 2 of term 2, commit 2]")
}

func TestEntriesThatArriveCommittedAreAcknowledgedOnlyAfterTheirLaterSync(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 1, 1))
	<-r.writer.wake
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 2")

	began := time.Now()
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(2, 2, 2, 1, 3))
	r.await(func() bool { return r.Store.Applier.Applied() == 3 })
	<-r.writer.wake
	storetest.Equal(t, "the sync waited", time.Since(began) >= leisure, true)
	r.expectSent(2, raftpb.MsgAppResp)
	r.sync()
	r.expectSent(2, raftpb.MsgAppResp, "term 2, index 3")
}

func TestAVoterStandsOnceACandidateProvesToLackItsEntries(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgApp, 2, 2, entriesAfter(1, 1, 2, 2, 1))
	r.sync()
	r.drive(func() { _ = r.raft.ForgetLeader() })
	r.hear(raftpb.MsgPreVote, 3, 3, &raftpb.Message{Index: new(uint64(2)), LogTerm: new(uint64(2))})
	r.await(func() bool { return r.raft.BasicStatus().RaftState == raft.StatePreCandidate })
}
