package raftnode

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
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
	// A voter reports a slow sync within so many heartbeats of its start.
	syncNewsBeats = 3
)

// peerHungUp starts an election early if the leader's process has ended. If it
// has not, the other voters still hear it and refuse the pre-vote.
func (n *Node) peerHungUp(id uint64) {
	n.Health.Forget(id)
	if n.raft.BasicStatus().Lead == id {
		n.leaderGone(id)
	}
}

// leaderGone lets this node grant pre-votes, and stand in its turn.
func (n *Node) leaderGone(id uint64) {
	_ = n.raft.ForgetLeader()
	n.hurryElection(id, campaignDelay)
}

// voteRefused stands again soon, in case the vote is split. Voters that saw the
// leader go at different moments can stand together in spite of their turns, but
// they hear of their refusals together. After a few terms raft's own timer takes over.
func (n *Node) voteRefused(term uint64) {
	if term == n.raft.BasicStatus().GetTerm() && term > n.refusedTerm && ElectionsBetween(n.ledTerm, term) <= campaignRounds {
		n.refusedTerm = term
		// On slow disks a refusal comes a whole sync before the votes, and before the news that they are being synced.
		n.hurryElection(raft.None, splitDelay+n.Routes.Distance()+min(n.Health.SyncTime(), syncNewsBeats*n.HeartbeatInterval))
	}
}

// hurryElection campaigns in turn with the voters other than gone, instead of
// waiting out the election timeout, until the term moves or a leader is heard.
func (n *Node) hurryElection(gone uint64, delay time.Duration) {
	voters := slices.DeleteFunc(confState(n.members).GetVoters(), func(id uint64) bool { return id == gone })
	priority := func(id uint64) uint16 {
		if id == n.id {
			return n.Health.Place.Priority
		}
		return n.Health.PlaceOf(id).Priority
	}
	slices.SortFunc(voters, func(a, b uint64) int { return cmp.Or(cmp.Compare(priority(b), priority(a)), cmp.Compare(a, b)) })
	rank, term := slices.Index(voters, n.id), n.raft.BasicStatus().GetTerm()
	if rank < 0 {
		return
	}
	if n.Health.Stalled() != health.NoPart || n.Health.Leaving() {
		rank += len(voters)
	}
	// A turn lasts until its request for votes has arrived, which is a round trip and a half.
	stagger := campaignStagger + 2*n.Routes.Distance()
	n.tasks.Go(func() {
		pause, leaderless := delay+time.Duration(rank)*stagger, true
		// Others may give the leader up later, and only this voter's log may be able to win.
		until := time.Now().Add(n.ElectionTimeout)
		for round := 0; (round < campaignRounds || gone != raft.None && time.Now().Before(until)) && leaderless && wait.Sleep(n.ctx, pause); round++ {
			n.drive(func() {
				status := n.raft.BasicStatus()
				if leaderless = status.Lead == raft.None && status.GetTerm() == term; leaderless && n.votesAwaitDisks(status) {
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
func (n *Node) votesAwaitDisks(status raft.BasicStatus) bool {
	return status.GetTerm() > n.ledTerm && (n.writer.busy() || n.Health.AwaitsDisks())
}

// successor returns the voter best placed to lead next, if any: of the fit ones with
// the highest priority, or else of all, the one whose log goes furthest.
func (n *Node) successor() (best uint64, fit bool) {
	var match uint64
	var priority uint16
	n.raft.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id == n.id || kind != raft.ProgressTypePeer || p.State != tracker.StateReplicate || !n.justHeard(id) {
			return
		}
		rank, _ := n.Health.Claim(id)
		if isFit := n.Health.IsFit(id); isFit && !fit || isFit == fit && cmp.Or(cmp.Compare(rank, priority), cmp.Compare(p.Match, match)) > 0 {
			best, fit, priority, match = id, isFit, rank, p.Match
		}
	})
	return best, fit
}

// handOverIfStalled passes the lead to a fit voter. Heartbeats touch neither the
// disk nor the applier, so raft would keep a stalled leader in office. So it would one whose state is in dispute.
func (n *Node) handOverIfStalled(status raft.BasicStatus) {
	part, disputed := n.Health.Stalled(), n.Store.Disputed()
	if part == health.NoPart && !disputed || status.LeadTransferee != raft.None || !n.Health.CanElect() {
		return
	}
	if next, fit := n.successor(); fit {
		n.Logger.Warn("handing over the lead", "stalled", part.String(), "disputed", disputed, "to", hexID(next))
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
