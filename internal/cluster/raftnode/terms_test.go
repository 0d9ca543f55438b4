package raftnode

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Each rig is another run, so rivals that know the same runs agree, and a restart changes the term.
func TestACandidatesTermDependsOnlyOnItsElectionAndTheVotersRuns(t *testing.T) {
	for runs, term := range map[uint64]uint64{0: 1_000_001, 7: 1_000_008, TermsPerElection - 3: 1_999_998} {
		t.Run(fmt.Sprint(runs), func(t *testing.T) {
			r := newRig(t)
			r.peers.restarted(2, greeting{Testimony: join.Testimony{Boot: runs - r.witness.Boot()}})
			r.peers.restarted(9, greeting{Testimony: join.Testimony{Boot: 1}}) // which is no voter
			r.winPreVote()
			r.expectSent(2, raftpb.MsgVote)
			r.sync()
			r.expectSent(2, raftpb.MsgVote, fmt.Sprintf("term %d, index 1", term))
		})
	}
}

// Those who have heard of a rival's term, and have given no vote in it, would refuse a lower one.
func TestAPreVoteAsksAboutTheTermInWhichItsSenderWouldStand(t *testing.T) {
	r := newRig(t)
	r.peers.restarted(2, greeting{Testimony: join.Testimony{Boot: 7 - r.witness.Boot()}})
	r.winPreVote()
	r.expectSent(2, raftpb.MsgPreVote, "term 1000008, index 1")
	r.sync()
	r.expectSent(2, raftpb.MsgVote, "term 1000008, index 1")
}

// earlierVoter is a voter of an earlier release, whose terms are raft's own. Its disk takes no time.
type earlierVoter struct {
	*raft.RawNode
	log *raft.MemoryStorage
}

func (r *rig) earlierVoter(id uint64) earlierVoter {
	log, one := raft.NewMemoryStorage(), new(uint64(1))
	must(r.t, log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: one, Term: one, ConfState: confState(r.trio)}}))
	must(r.t, log.SetHardState(&raftpb.HardState{Term: one, Commit: one}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: log, ElectionTick: 10, HeartbeatTick: 1, MaxInflightMsgs: 1, PreVote: true, CheckQuorum: true,
		Logger: newRaftLogger(r.Logger),
	})
	must(r.t, err)
	return earlierVoter{node, log}
}

// talkTo passes on what v has for one other voter, and loses the rest.
func (v earlierVoter) talkTo(t *testing.T, id uint64, hear func(*raftpb.Message) error) {
	ready := v.Ready()
	must(t, v.log.Append(ready.Entries))
	v.Advance(ready)
	for _, m := range ready.Messages {
		if m.GetTo() == id {
			must(t, hear(m))
		}
	}
}

// electBesideTheCandidate gives two voters of an earlier release their turns, while the node has yet to sync its vote.
// The first hears only the node's refusal in its turn, and the second hears only the first.
func (r *rig) electBesideTheCandidate() error {
	first, second := r.earlierVoter(2), r.earlierVoter(3)
	must(r.t, first.Campaign())
	first.talkTo(r.t, r.id, func(m *raftpb.Message) error {
		r.drive(func() { r.receive(m) })
		for reply := range r.heard[2] {
			if reply.GetType() == raftpb.MsgPreVoteResp {
				return first.Step(reply)
			}
		}
		return nil
	})
	must(r.t, second.Campaign())
	for range 2 { // the pre-vote and the vote
		second.talkTo(r.t, 2, first.Step)
		first.talkTo(r.t, 3, second.Step)
	}
	if second.BasicStatus().RaftState != raft.StateLeader {
		return errors.New("a majority with quick disks has had its turns, and has no leader")
	}
	return nil
}

func TestVotersOfAnEarlierReleaseElectALeaderWhileACandidateSyncs(t *testing.T) {
	t.Run("in raft's own term", func(t *testing.T) {
		r := newRig(t)
		r.stand()
		must(t, r.electBesideTheCandidate())
	})
	t.Run("in the term that it chooses", func(t *testing.T) {
		r := newRig(t)
		r.winPreVote()
		knownbug.Fails(t, r.electBesideTheCandidate())
	})
}
