package raftnode

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/wait"
)

const (
	// When the leader is known to be gone, voters stand one after another,
	// campaignStagger apart, so that they do not split the vote.
	campaignDelay   = 10 * time.Millisecond
	campaignStagger = 50 * time.Millisecond
	campaignRounds  = 3
	// splitDelay lets a vote that has two candidates finish, if it can.
	splitDelay = 2 * campaignStagger
)

// peerHungUp starts an election early if the leader's process has ended. If it
// has not, the other voters still hear it and refuse the pre-vote.
func (n *Node) peerHungUp(id uint64) {
	if n.raft.BasicStatus().Lead == id {
		_ = n.raft.ForgetLeader()
		n.hurryElection(id, campaignDelay)
	}
}

// voteRefused stands again soon, in case the vote is split. Voters that saw the
// leader go at different moments can stand together in spite of their turns, but
// they hear of their refusals together. After a few terms raft's own timer takes over.
func (n *Node) voteRefused(term uint64) {
	if term == n.raft.BasicStatus().GetTerm() && term > n.refusedTerm && term <= n.ledTerm+campaignRounds {
		n.refusedTerm = term
		n.hurryElection(raft.None, splitDelay)
	}
}

// hurryElection campaigns in turn with the voters other than gone, instead of
// waiting out the election timeout, until the term moves or a leader is heard.
func (n *Node) hurryElection(gone uint64, delay time.Duration) {
	voters := slices.DeleteFunc(confState(n.members).GetVoters(), func(id uint64) bool { return id == gone })
	slices.Sort(voters)
	rank, term := slices.Index(voters, n.id), n.raft.BasicStatus().GetTerm()
	if rank < 0 {
		return
	}
	n.tasks.Go(func() {
		pause, leaderless := delay+time.Duration(rank)*campaignStagger, true
		for round := 0; round < campaignRounds && leaderless && wait.Sleep(n.ctx, pause); round++ {
			n.drive(func() {
				status := n.raft.BasicStatus()
				if leaderless = status.Lead == raft.None && status.GetTerm() == term; leaderless {
					_ = n.raft.Campaign()
				}
			})
			pause = time.Duration(len(voters)) * campaignStagger
		}
	})
}

// successor returns the voter best placed to lead next, and how far its log goes.
func (n *Node) successor() (best, match uint64) {
	n.raft.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		fit := id != n.id && kind == raft.ProgressTypePeer && p.State == tracker.StateReplicate &&
			time.Since(n.lastHeard[id]) < 3*n.HeartbeatInterval
		if fit && p.Match > match {
			best, match = id, p.Match
		}
	})
	return best, match
}

// handOverIfStalled passes the lead on if this node's disk has stopped while
// another's has not. Heartbeats do not touch the disk, so raft cannot tell.
func (n *Node) handOverIfStalled() {
	status := n.raft.BasicStatus()
	applied := n.Store.Applier.Applied()
	if applied != n.lastApplied || applied >= status.GetCommit() {
		n.lastApplied, n.stuckTicks = applied, 0
	} else {
		n.stuckTicks++
	}
	limit := 2 * n.ElectionTimeout
	next, match := n.successor()
	cannotSync := n.writer.stalledFor() > limit && match > n.writer.synced.Load()
	cannotApply := time.Duration(n.stuckTicks)*n.HeartbeatInterval > limit &&
		n.peers.recent(reportLifetime)[next].Applied >= status.GetCommit()
	if next != raft.None && status.LeadTransferee == raft.None && (cannotSync || cannotApply) {
		n.Logger.Warn("this disk has stalled: handing over the lead", "to", hexID(next))
		n.raft.TransferLeader(next)
	}
}

// HandOver passes the lead, if this node has it, to any voter that can take it.
func (n *Node) HandOver(ctx context.Context) error {
	next := raft.None
	n.drive(func() {
		if n.raft.BasicStatus().RaftState == raft.StateLeader {
			next, _ = n.successor()
		}
	})
	if next == raft.None {
		return nil
	}
	return n.MoveLeader(ctx, next)
}

// MoveLeader passes the lead from this node to a voter, and waits until it has it.
func (n *Node) MoveLeader(ctx context.Context, to uint64) error {
	err := ErrNotLeader
	n.drive(func() {
		if n.raft.BasicStatus().RaftState != raft.StateLeader {
			return
		}
		if m, ok := findMember(n.members, to); !ok || m.Learner {
			err = rpctypes.ErrGRPCBadLeaderTransferee
			return
		}
		err = nil
		n.raft.TransferLeader(to)
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.ElectionTimeout)
	defer cancel()
	for {
		way, valid := n.Routes.Get()
		if way.Leader == to {
			return nil
		}
		select {
		case <-valid.Done():
		case <-ctx.Done():
			return rpctypes.ErrGRPCTimeout
		}
	}
}
