package raftnode

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/swapline/swapline/internal/cluster/health"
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

// elections hurries raft's elections, and picks a leader's successor. It is used inside drive.
type elections struct {
	node *Node
	// refusedTerm is the last term in which this node was refused a vote.
	refusedTerm uint64
	// outdoneTerm is the last term in which it met a candidate that lacked some of its entries.
	outdoneTerm uint64
}

// peerHungUp starts an election early if the leader's process has ended. If it
// has not, the other voters still hear it and refuse the pre-vote.
func (e *elections) peerHungUp(id uint64) {
	n := e.node
	n.Health.Forget(id)
	if n.raft.BasicStatus().Lead == id {
		e.leaderGone(id)
	}
}

// leaderGone lets this node grant pre-votes, and stand in its turn.
func (e *elections) leaderGone(id uint64) {
	n := e.node
	_ = n.raft.ForgetLeader()
	e.hurry(id, campaignDelay)
}

// voteRefused stands again soon, in case the vote is split. Voters that saw the
// leader go at different moments can stand together in spite of their turns, but
// they hear of their refusals together. After a few terms raft's own timer takes over.
func (e *elections) voteRefused(term uint64) {
	n := e.node
	if term == n.raft.BasicStatus().GetTerm() && term > e.refusedTerm && term <= n.ledTerm+campaignRounds {
		e.refusedTerm = term
		// On slow disks a refusal comes a whole sync before the votes, and before the news that they are being synced.
		e.hurry(raft.None, splitDelay+n.Routes.Distance()+min(n.Health.SyncTime(), n.ElectionTimeout))
	}
}

// outdo stands soon if a candidate has a shorter log, since that one's turn is then wasted.
// It is usual: a leader that fails has sent its last batch only to some (see standby.go).
func (e *elections) outdo(preVote *raftpb.Message) {
	n, status := e.node, e.node.raft.BasicStatus()
	term, rank := status.GetTerm(), slices.Index(slices.Sorted(slices.Values(n.voters)), n.id)
	lacks := preVote.GetLogTerm() == term && preVote.GetIndex() < n.Store.LastIndex()
	if !lacks || status.Lead != raft.None || e.outdoneTerm == term || rank < 0 || n.Health.Stalled() != health.NoPart {
		return
	}
	e.outdoneTerm = term
	// A step lets an earlier candidate sync its own vote, and ask for the others.
	step := campaignDelay + 2*n.Routes.Distance() + n.Health.SyncTime()
	n.tasks.Go(func() {
		if wait.Sleep(n.ctx, time.Duration(rank+1)*step) {
			n.drive(func() {
				if now := n.raft.BasicStatus(); now.Lead == raft.None && now.GetTerm() == term {
					_ = n.raft.Campaign()
				}
			})
		}
	})
}

// hurry campaigns in turn with the voters other than gone, instead of
// waiting out the election timeout, until the term moves or a leader is heard.
func (e *elections) hurry(gone uint64, delay time.Duration) {
	n := e.node
	voters := slices.DeleteFunc(confState(n.members).GetVoters(), func(id uint64) bool { return id == gone })
	slices.Sort(voters)
	rank, term := slices.Index(voters, n.id), n.raft.BasicStatus().GetTerm()
	if rank < 0 {
		return
	}
	if n.Health.Stalled() != health.NoPart {
		rank += len(voters)
	}
	// A turn lasts until its request for votes has arrived, which is a round trip and a half.
	stagger := campaignStagger + 2*n.Routes.Distance()
	n.tasks.Go(func() {
		pause, leaderless := delay+time.Duration(rank)*stagger, true
		for round := 0; round < campaignRounds && leaderless && wait.Sleep(n.ctx, pause); round++ {
			n.drive(func() {
				status := n.raft.BasicStatus()
				if leaderless = status.Lead == raft.None && status.GetTerm() == term; leaderless && e.votesAwaitDisks(status) {
					round--
				} else if leaderless {
					_ = n.raft.Campaign()
				}
			})
			pause = time.Duration(len(voters)) * stagger
		}
	})
}

// votesAwaitDisks reports whether an election may be held up by nothing but syncs.
// Each vote costs the candidate one and the voter another, and to stand again
// meanwhile would throw them away.
func (e *elections) votesAwaitDisks(status raft.BasicStatus) bool {
	n := e.node
	return status.GetTerm() > n.ledTerm && (n.writer.busy() || n.Health.AwaitsDisks())
}

// successor returns the voter best placed to lead next, if any: of the fit ones
// or else of all, the one whose log goes furthest.
func (e *elections) successor() (best uint64, fit bool) {
	n := e.node
	var match uint64
	n.raft.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id == n.id || kind != raft.ProgressTypePeer || p.State != tracker.StateReplicate || !n.justHeard(id) {
			return
		}
		if isFit := n.Health.IsFit(id); isFit && !fit || isFit == fit && p.Match > match {
			best, fit, match = id, isFit, p.Match
		}
	})
	return best, fit
}

// handOverIfStalled passes the lead to a fit voter. Heartbeats touch neither the
// disk nor the applier, so raft would keep a stalled leader in office.
func (e *elections) handOverIfStalled(status raft.BasicStatus) {
	n := e.node
	part := n.Health.Stalled()
	if part == health.NoPart || status.LeadTransferee != raft.None || !n.Health.CanElect() {
		return
	}
	if next, fit := e.successor(); fit {
		n.Logger.Warn("handing over the lead", "stalled", part.String(), "to", hexID(next))
		n.raft.TransferLeader(next)
	}
}

// HandOver passes the lead, if this node has it, to any voter that can take it.
func (n *Node) HandOver(ctx context.Context) error {
	next := raft.None
	n.drive(func() {
		if n.raft.BasicStatus().RaftState == raft.StateLeader {
			next, _ = n.elections.successor()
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
	// The successor syncs the last entries and its own vote, and then the others sync theirs.
	ctx, cancel := context.WithTimeout(ctx, 2*n.ElectionTimeout+3*min(n.Health.SyncTime(), 2*n.ElectionTimeout))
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
