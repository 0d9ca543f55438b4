package replica

import (
	"slices"

	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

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
func (r *Replica) Status() Status {
	id, mark := r.store.Identity(), r.mark()
	way, _ := r.routes.Get()
	s := Status{
		Name: r.config.Name, Cluster: id.Cluster, Member: id.Member, Leader: way.Leader, Term: way.Term,
		ReadReplica: r.node == nil, Ready: r.reads.CaughtUp() && !r.Outdated() && r.migration.Refusal() == nil,
		Committed: mark.Index, Applied: mark.Index, Revision: mark.Revision, Quota: r.config.Quota,
		Transfer: r.store.Receiver.Progress(), Swaps: r.store.Backend.History(),
	}
	s.FileBytes, s.InUseBytes = r.store.Backend.Size()
	if r.node != nil {
		member := r.node.Status()
		s.Term = max(s.Term, r.store.Log.HardState().GetTerm()) // there is no route until raft runs
		s.Committed, s.Learner = max(s.Committed, member.Committed), member.Learner
	}
	return s
}

func (r *Replica) mark() backend.Mark {
	view := r.PinLocal()
	defer view.Release()
	return view.Mark()
}

// Healthy returns nil if tools may count on this replica: it can answer from its own
// file, and it votes if it is meant to. It takes no longer than a read of one key.
func (r *Replica) Healthy(consistency read.Consistency) error {
	if err := r.Current(consistency); err != nil || r.node == nil {
		return err
	}
	if _, _, relayed := r.routes.Relay(); relayed && consistency == read.Linearizable {
		return errRelayed
	}
	members, _, err := r.store.Members()
	id := r.store.Identity().Member
	if err == nil && !slices.ContainsFunc(members, func(m state.Member) bool { return m.ID == id && (!m.Learner || !m.WantsVote) }) {
		return errNoVote
	}
	return AsStatus(err)
}

// Identity returns what goes into every response's header.
func (r *Replica) Identity() (cluster, member, term uint64) {
	id := r.store.Identity()
	way, _ := r.routes.Get()
	return id.Cluster, id.Member, way.Term
}

// Standstill says why a majority that runs elects no leader, or returns nil.
func (r *Replica) Standstill() error {
	if r.node == nil {
		return nil
	}
	return r.node.Standstill()
}
