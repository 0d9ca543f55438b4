package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// The state machine decides membership, and raft's configuration follows it.
// A change travels in a configuration entry only so that raft lets just one be
// under way, and does not campaign with one unapplied.

func packMemberChange(command state.Command) (*raftpb.Entry, error) {
	data, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: command})
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}, err
}

// changeAt returns the change of members at an index, if the log still has it.
func (n *Node) changeAt(index uint64) (_ state.MemberChange, known bool) {
	entries, err := n.Store.Log.Entries(index, index+1, 0)
	if err != nil || len(entries) == 0 {
		return state.MemberChange{}, false
	}
	change, err := apply.FromLog(entries[0]).Command.MemberChange()
	return change, err == nil
}

func confState(members []state.Member) *raftpb.ConfState {
	conf := new(raftpb.ConfState)
	for _, m := range members {
		if m.Learner {
			conf.Learners = append(conf.Learners, m.ID)
		} else {
			conf.Voters = append(conf.Voters, m.ID)
		}
	}
	return conf
}

// reconfigure brings raft in line with the membership applied at index.
func (n *Node) reconfigure(members []state.Member, index uint64) {
	if index <= n.membersIndex {
		return // a swapped-in file has overtaken these entries
	}
	change := func(kind raftpb.ConfChangeType, id uint64) {
		n.raft.ApplyConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: &id})
	}
	for _, m := range members {
		switch old, known := findMember(n.members, m.ID); {
		case !m.Learner && (!known || old.Learner):
			change(raftpb.ConfChangeAddNode, m.ID)
		case !known:
			change(raftpb.ConfChangeAddLearnerNode, m.ID)
		}
	}
	for _, old := range n.members {
		if _, stays := findMember(members, old.ID); !stays {
			change(raftpb.ConfChangeRemoveNode, old.ID)
		}
	}
	n.adoptMembers(members, index)
}

// adoptMembers tells everything but raft of a new membership.
func (n *Node) adoptMembers(members []state.Member, index uint64) {
	for _, old := range n.members {
		if _, stays := findMember(members, old.ID); !stays {
			n.peers.forget(old.ID)
			n.Health.Remove(old.ID)
			n.witness.Forget(old.ID)
			delete(n.lastHeard, old.ID)
			delete(n.inquiry.heard, old.ID)
			n.polls.forget(old.ID)
		}
	}
	n.members, n.voters, n.membersIndex = members, confState(members).GetVoters(), index
	n.writer.saveCommit(index)
	n.peers.membership.Store(&roster{members, index})
	n.links.setMembers(members, index)
	switch own := membership(members, n.id, n.greeter.greeting()); own {
	case replyWelcome:
	case replyRemoved, replySucceeded: // it may be the only one that knows (see commits.go)
		n.Logger.Info("this member has been removed, and stops once a majority has saved that")
		return
	default:
		n.stop(own.err(n.id))
		return
	}
	n.tasks.Go(func() {
		err := n.Store.UpdateIdentity(func(id *datadir.Identity) { id.Members = n.peers.membership.Load().members })
		if err != nil {
			n.Logger.Warn("cannot note the new membership; the storage file still has it", "error", err)
		}
	})
}

func (n *Node) isLearner() bool {
	self, listed := findMember(n.members, n.id)
	return !listed || self.Learner
}

func findMember(members []state.Member, id uint64) (state.Member, bool) {
	return firstMember(members, func(m state.Member) bool { return m.ID == id })
}

// memberAt returns the member that has any of these peer URLs.
func memberAt(members []state.Member, peerURLs []string) (state.Member, bool) {
	return firstMember(members, func(m state.Member) bool {
		return peer.Overlap(m.PeerURLs, peerURLs)
	})
}

func firstMember(members []state.Member, matches func(state.Member) bool) (state.Member, bool) {
	if i := slices.IndexFunc(members, matches); i >= 0 {
		return members[i], true
	}
	return state.Member{}, false
}
