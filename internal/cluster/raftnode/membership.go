package raftnode

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

const (
	// changeTimeout bounds a membership change that the leader makes of its own accord.
	changeTimeout = 5 * time.Second
	// maxMembers keeps what members remember of each other within the log's note.
	// Read replicas are not members, and are the way to have more.
	maxMembers = 32
)

var (
	errNoPlace = status.Error(codes.NotFound,
		"no member has this replica's peer URL: add it with `etcdctl member add`")
	errPlaceTaken = status.Error(codes.FailedPrecondition,
		"the member with this replica's peer URL is still running")
)

// ChangeMembers decides and commits a membership change on the leader. It
// refuses one that would leave the cluster without a working majority.
func (n *Node) ChangeMembers(ctx context.Context, command state.Command) (state.Result, error) {
	change, err := command.MemberChange()
	if err != nil {
		return state.Result{}, err
	}
	select {
	case n.changingMembers <- struct{}{}:
		defer func() { <-n.changingMembers }()
	case <-ctx.Done():
		return state.Result{}, errUnknown
	}
	if err := n.joiner.VetGrowth(ctx, change); err != nil {
		return state.Result{}, err
	}
	entry, err := packMemberChange(command)
	if err != nil {
		return state.Result{}, err
	}
	results, err := n.propose(ctx, []*raftpb.Entry{entry}, func(status raft.BasicStatus) error { return n.vetChange(change, status) })
	if err != nil {
		return state.Result{}, err
	}
	return results[0], results[0].Err
}

func (n *Node) vetChange(change state.MemberChange, status raft.BasicStatus) error {
	if status.Applied < n.termStart {
		return ErrNotLeader // it does not know the members yet
	}
	target, listed := findMember(n.members, change.ID)
	switch change.Kind {
	case state.MemberAdd:
		if len(n.members) >= maxMembers {
			return rpctypes.ErrGRPCTooManyLearners
		}
	case state.MemberRemove:
		rest := slices.DeleteFunc(confState(n.members).GetVoters(), func(id uint64) bool { return id == change.ID })
		if listed && !target.Learner && !hasMajority(rest, n.isUp) {
			return rpctypes.ErrGRPCUnhealthy
		}
	case state.MemberPromote:
		if listed && target.Learner && !n.fitToVote(target) {
			return rpctypes.ErrGRPCLearnerNotReady
		}
	case state.MemberReplace:
		if listed && n.isUp(change.ID) {
			return errPlaceTaken
		}
	}
	return nil
}

// isUp reports whether a member has answered this leader lately.
func (n *Node) isUp(id uint64) bool {
	return id == n.id || time.Since(n.lastHeard[id]) < n.ElectionTimeout/2
}

// fitToVote reports whether a learner has caught up.
func (n *Node) fitToVote(m state.Member) (fit bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == m.ID {
			fit = n.isUp(id) && p.State == tracker.StateReplicate && n.Health.Follows(id) && p.Match >= n.membersIndex
		}
	})
	return fit
}

// promoteLearners gives the vote to a learner that was meant to have it, once it has caught up.
func (n *Node) promoteLearners() {
	m, ok := firstMember(n.members, func(m state.Member) bool { return m.Learner && m.WantsVote && n.fitToVote(m) })
	if !ok || len(n.changingMembers) > 0 {
		return
	}
	n.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(n.ctx, changeTimeout)
		defer cancel()
		if _, err := n.ChangeMembers(ctx, state.ChangeMembers(state.Server, state.MemberChange{Kind: state.MemberPromote, ID: m.ID})); err == nil {
			n.Logger.Info("promoted a member that has caught up", "member", hexID(m.ID), "name", m.Name)
		}
	})
}

// serveAdmit lets a new disk in as a learner. A place that nobody has held is
// claimed, and keeps the ID that the operator was given. Otherwise the ID is
// replaced, so that what the old disk promised cannot be broken in its name.
func (n *Node) serveAdmit(ctx context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	var applicant join.Application
	if err := json.Unmarshal(body, &applicant); err != nil {
		return nil, err
	}
	index, err := n.ReadIndex(ctx)
	if err == nil {
		err = n.Store.Applier.Await(ctx, index)
	}
	if err != nil {
		return nil, err
	}
	members, index, err := n.Store.Members()
	if err != nil {
		return nil, err
	}
	place, ok := memberAt(members, applicant.PeerURLs)
	if !ok {
		return nil, errNoPlace
	}
	consent := join.Admission{Cluster: n.Store.Identity().Cluster, Member: place.ID, Since: index, Members: members}
	if place.Claim == applicant.Disk {
		return json.Marshal(consent) // an earlier answer was lost
	}
	if !n.answersAt(ctx, applicant.Disk, place.PeerURLs) {
		return nil, errPlaceTaken
	}
	change := state.MemberChange{Kind: state.MemberClaim, ID: place.ID, Member: state.Member{Claim: applicant.Disk}}
	if place.Claim != 0 {
		change = state.MemberChange{Kind: state.MemberReplace, ID: place.ID, Member: state.Member{ID: applicant.Disk}}
		consent.Member = applicant.Disk
	}
	result, err := n.ChangeMembers(ctx, state.ChangeMembers(state.Server, change))
	if err != nil {
		return nil, err
	}
	n.Logger.Info("admitted a new disk as a learner", "name", place.Name, "was", hexID(place.ID), "member", hexID(consent.Member))
	consent.Since, consent.Members = result.Index, result.Members
	return json.Marshal(consent)
}

// answersAt reports whether the disk with this ID is the one behind these URLs.
func (n *Node) answersAt(ctx context.Context, disk uint64, urls []string) bool {
	return slices.ContainsFunc(urls, func(url string) bool {
		s, err := n.joiner.Ask(ctx, url)
		return err == nil && s.ID == disk
	})
}
