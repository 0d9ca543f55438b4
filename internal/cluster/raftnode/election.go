package raftnode

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/wait"
)

// elections decides when this node stands, and in which term. It is used inside drive.
type elections struct {
	node *Node
	// ledTerm is the last term in which a leader was seen.
	ledTerm uint64
	// startTerm is the one in which this node started.
	startTerm uint64
	// chosenTerm is the last term in which this node has stood.
	chosenTerm uint64
	// refusedTerm is the last term in which this node was refused a vote.
	refusedTerm uint64
}

// start has a node that has just started stand in its turn, in case all have.
func (e *elections) start() {
	e.startTerm = e.node.raft.BasicStatus().GetTerm()
	e.hurry(raft.None, campaignDelay)
}

// peerHungUp starts an election early if the leader's process has ended. If it
// has not, the other voters still hear it and refuse the pre-vote.
func (e *elections) peerHungUp(id uint64) {
	n := e.node
	n.Health.Forget(id)
	switch status := n.raft.BasicStatus(); {
	case status.Lead == id:
		e.leaderGone(id)
	case status.Lead == raft.None && status.GetTerm() > max(e.ledTerm, e.startTerm):
		e.voteRefused(status.GetTerm()) // one may be lost with the link, and nobody sends it again
	}
}

// peerStands gives up a leader that has stepped down. Raft would refuse that one's own pre-vote, for an election timeout.
func (e *elections) peerStands(id, term uint64) {
	if status := e.node.raft.BasicStatus(); status.Lead == id && term > status.GetTerm() {
		_ = e.node.raft.ForgetLeader()
	}
}

// hearCandidate takes a request for a vote. Only a hand-over's has a context, which makes a voter leave a leader that
// it hears. If that candidate's log is behind, the cluster has lost its leader for nothing, and only the loser would
// know.
func (e *elections) hearCandidate(m *raftpb.Message) {
	n := e.node
	before := n.raft.BasicStatus()
	n.step(m)
	after := n.raft.BasicStatus()
	if len(m.GetContext()) == 0 || after.GetTerm() == before.GetTerm() {
		return
	}
	n.Succession.attempts.note(m.GetFrom(), n.ElectionTimeout)
	if after.GetVote() == raft.None {
		e.voteRefused(after.GetTerm())
	}
}

// leaderGone lets this node grant pre-votes, and stand in its turn.
func (e *elections) leaderGone(id uint64) {
	_ = e.node.raft.ForgetLeader()
	e.hurry(id, campaignDelay)
}

// voteRefused stands again soon, in case the vote is split. Voters that saw the
// leader go at different moments can stand together in spite of their turns, but
// they hear of their refusals together. After a few terms raft's own timer takes over.
func (e *elections) voteRefused(term uint64) {
	n := e.node
	if term == n.raft.BasicStatus().GetTerm() && term > e.refusedTerm && ElectionsBetween(max(e.ledTerm, e.startTerm), term) <= campaignRounds {
		e.refusedTerm = term
		// On slow disks a refusal comes a whole sync before the votes, and before the news that they are being synced.
		e.hurry(raft.None, splitDelay+n.Routes.RoundTrip()+min(n.Health.SyncTime(), syncNewsBeats*n.HeartbeatInterval))
	}
}

// hurry campaigns in turn with the voters other than gone, instead of
// waiting out the election timeout, until the term moves or a leader is heard.
func (e *elections) hurry(gone uint64, delay time.Duration) {
	n := e.node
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
	if n.Health.ShouldStandLast() {
		rank += len(voters)
	}
	// A turn lasts until its request for votes has arrived, which is a round trip and a half.
	stagger := campaignStagger + 2*n.Routes.RoundTrip()
	// Others may give the leader up later, or start later, and only this voter's log may be able to win.
	until := time.Now()
	if gone != raft.None {
		until = until.Add(n.ElectionTimeout)
	} else if e.ledTerm == 0 {
		until = until.Add(2 * n.ElectionTimeout)
	}
	n.tasks.Go(func() {
		pause, leaderless := delay+time.Duration(rank)*stagger, true
		for round := 0; (round < campaignRounds || time.Now().Before(until)) && leaderless && wait.Sleep(n.ctx, pause); round++ {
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
	return status.GetTerm() > e.ledTerm && (n.writer.busy() || n.Health.AwaitsDisks())
}
