// Package report says how a running replica and its cluster are doing, for health checks,
// `swapline status` and drains. It changes nothing. Package status has the formats and shows them.
package report

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

var (
	errNoVote   = status.Error(codes.Unavailable, "swapline: this replica does not vote yet")
	errRelayed  = status.Error(codes.Unavailable, "swapline: this replica reaches the leader only through a peer")
	errStalled  = status.Error(codes.Unavailable, "swapline: this voter's disk or applier has stalled")
	errUnproven = status.Error(codes.Unavailable, "swapline: this voter's disk is not proven yet")
)

// Self says what this replica is, and whether it can serve.
type Self struct {
	Forks      *fork.Examiner
	Name       string
	QuotaBytes int64
	Store      *store.Store
	Routes     *route.Table
	Reads      *read.Reader
	// Node is nil on a read replica.
	Node *raftnode.Node
	// HasPlace reports whether a read replica is meant to be a member, as an heir is that has lost its disk.
	HasPlace func() bool
	// Refusal returns why no client of the cluster can be served yet, or nil.
	Refusal func() error
}

// Status is a replica's account of itself. Applied and Revision come from one view.
type Status struct {
	Name            string
	Cluster, Member uint64
	Leader, Term    uint64
	Learner         bool
	ReadReplica     bool
	// Ready is false until the replica has caught up once.
	Ready bool

	Committed, Applied           uint64
	Revision                     int64
	FileBytes, InUseBytes, Quota int64

	// Transfer is the file on its way here, and Swaps are the recent ones.
	Transfer snapshot.Progress
	Swaps    []backend.Event
}

// Status needs no other replica.
func (r *Self) Status() Status {
	id, mark := r.Store.Identity(), r.Store.Backend.Mark()
	way, _ := r.Routes.Get()
	s := Status{
		Name: r.Name, Cluster: id.Cluster, Member: id.Member, Leader: way.Leader, Term: way.Term,
		ReadReplica: r.Node == nil, Ready: r.Reads.CaughtUp() && !r.Outdated() && r.Refusal() == nil,
		Committed: mark.Index, Applied: mark.Index, Revision: mark.Revision, Quota: r.QuotaBytes,
		Transfer: r.Store.Receiver.Progress(), Swaps: r.Store.Backend.History(),
	}
	s.FileBytes, s.InUseBytes = r.Store.Backend.Size()
	if r.Node != nil {
		member := r.Node.Status()
		s.Term = max(s.Term, r.Store.Log.HardState().GetTerm()) // there is no route until raft runs
		s.Committed, s.Learner = max(s.Committed, member.Committed), member.Learner
	}
	return s
}

// Partial reports whether this replica holds only some prefixes.
func (r *Self) Partial() bool { return r.Store.Partial() }

// Blank reports whether this replica has yet to apply anything.
func (r *Self) Blank() bool { return r.Store.Applier.Applied() == 0 }

// Outdated reports whether clients are to get [refusal.ErrOutdated]. A blank file says nothing of the cluster's version.
func (r *Self) Outdated() bool {
	return r.Store.Version() < compat.Oldest && r.Store.Identity().Cluster != 0 && !r.Blank()
}

// Current returns why this replica cannot answer such a read from its own file, if it cannot.
func (r *Self) Current(consistency read.Consistency) error {
	if r.Outdated() {
		return refusal.ErrOutdated
	}
	if err := r.Refusal(); err != nil {
		return err
	}
	return r.Reads.Current(consistency)
}

// Unreliable returns an error while this is a voter that a majority cannot count on: it has yet to take its place,
// its disk is not proven, or it has stalled. It may answer reads all the same,
// but a rolling restart must not go on to the next voter.
func (r *Self) Unreliable() error {
	switch {
	case r.Node == nil && r.HasPlace():
		return errNoVote
	case r.Node == nil || r.Node.Proven() && !r.Node.Health.SickAlone() || r.Node.Status().Learner:
		return nil
	case !r.Node.Proven():
		return errUnproven
	default:
		return errStalled
	}
}

// Healthy returns nil if tools may count on this replica: it can answer from its own
// file, and it votes if it is meant to. It takes no longer than a read of one key.
func (r *Self) Healthy(consistency read.Consistency) error {
	if err := r.Current(consistency); err != nil {
		return err
	}
	if r.Node == nil {
		return r.Unreliable()
	}
	if _, _, relayed := r.Routes.Relay(); relayed && consistency == read.Linearizable {
		return errRelayed
	}
	members, _, err := r.Store.Members()
	id := r.Store.Identity().Member
	hasItsRole := func(m state.Member) bool { // raft hears of a promotion a moment after the file shows it
		return m.ID == id && (m.Learner && !m.WantsVote || !m.Learner && !r.Node.Status().Learner)
	}
	if err == nil && !slices.ContainsFunc(members, hasItsRole) {
		return errNoVote
	}
	if err == nil && consistency == read.Linearizable {
		return r.Unreliable()
	}
	return refusal.AsStatus(err)
}

// Identity returns what goes into every response's header.
func (r *Self) Identity() (cluster, member, term uint64) {
	id := r.Store.Identity()
	way, _ := r.Routes.Get()
	return id.Cluster, id.Member, way.Term
}

// Standstill says why the replica waits for an operator or an absent voter, or returns nil.
func (r *Self) Standstill() error {
	if reason := r.Forks.Reason(); reason != nil || r.Node == nil {
		return reason
	}
	return r.Node.Standstill()
}

// Obstacle says what keeps a member out of a cluster, or returns nil.
func (r *Self) Obstacle() error {
	if r.Node == nil {
		return nil
	}
	return r.Node.Obstacle()
}
