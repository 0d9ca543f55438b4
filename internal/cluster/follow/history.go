package follow

// Voters whose disks were rolled back go on with other entries at indexes that a read replica has.
// So an upstream compares histories before it feeds one. A read replica applies all that it
// has received, which can take seconds, so its history is that of its log and not of its file.

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

var errForked = errors.New("the upstream has another history")

func (r *request) setHistory(own epoch.History) {
	r.whole, r.History = own, own.Recent()
}

// compare comes before any other verdict on a request. It puts what it finds into the answer.
func (s *Server) compare(from peer.Identity, req request, reply *answer) {
	conflict := s.forksFrom(req.History)
	if !conflict && s.lacksPart(req) {
		have := req.Part.Have
		own := s.Store.DigestedFor(s.Store.History(), epoch.History{Digests: epoch.DigestAt(have.Index, have.Sum)})
		reply.SameEntries = have.ReachedBy(own.Digests)
		conflict = !reply.SameEntries
	}
	reply.Forked = conflict || reply.SameEntries
	var other fork.Side
	switch {
	case s.Meet == nil || from.Cluster == 0:
		return
	case req.Standing != nil:
		other = fork.Side{Standing: *req.Standing, History: req.History}
	case req.Newest < state.ChoicesSince:
		other = fork.SideOfRelease5(from, []string{req.URL}, req.History)
	default: // the history is an archive's
		return
	}
	for _, former := range req.SetAside {
		// Reads that pass through this replica get the leader's answers, which may be from past a fork.
		if !s.Meet(former).CanJudge(former) {
			reply.Beat.Current = false
		}
	}
	other.Conflict = conflict
	own := s.Meet(other)
	if own.Conflict {
		reply.Forked, reply.SameEntries, reply.Side = true, false, &own
	}
	if len(own.Marks) > 0 { // release 5 would give its history up to a voter that is current
		reply.Beat.Current, reply.Beat.Marks = false, own.Marks
	}
}

// forksFrom compares a downstream's history with this replica's.
func (s *Server) forksFrom(theirs epoch.History) bool {
	var leads uint64
	if way, _ := s.Routes.Get(); way.Leading {
		leads = way.Term
	}
	return epoch.Conflict(s.Store.DigestedFor(s.Store.History(), theirs), leads, theirs)
}

// expects reports whether a disk whose leader is in this term has the last entry of a
// history that has not forked from its own, or can count on getting it from that leader.
func expects(disk *store.Store, term uint64, theirs epoch.History) bool {
	own, last := disk.History(), theirs.Newest()
	if disk.Identity().ReadReplica { // the rest of its log may be from an earlier run
		own.Committed = min(own.Committed, disk.Applier.Applied())
	}
	return theirs.Last <= own.Committed || last.Term == max(term, own.At(own.Committed).Term) && (last.ID == 0 || last.Is(own.Newest()))
}

// recompare fails once this replica has gone another way than a downstream that was ahead of it.
func (s *Server) recompare(d *downstream) error {
	if d.ahead.Last == 0 {
		return nil
	}
	reached := s.Store.Applier.Applied() >= d.ahead.Last
	if epoch.Compare(s.Store.History(), d.ahead) == epoch.Forked {
		return errForked
	}
	if reached {
		d.ahead = epoch.History{}
	}
	return nil
}

// receivedOthers reports whether a feed has other entries at indexes that the last feed has delivered since the two were compared.
func (f *Follower) receivedOthers(entries []*raftpb.Entry) bool {
	own := f.Store.History()
	if entries[0].GetIndex() > own.Last {
		return false
	}
	theirs := datadir.Extend(own, entries)
	theirs.Committed, theirs.Digests = theirs.Last, datadir.Digest(own.Digests.Only(entries[0].GetIndex()-1), entries)
	return epoch.Compare(own, theirs) == epoch.Forked
}

func (f *Follower) newExaminer() *fork.Examiner {
	upstream := func() []peer.Address {
		if way, _ := f.Routes.Get(); way.Upstream.URL != "" {
			return []peer.Address{way.Upstream}
		}
		return nil
	}
	return fork.NewExaminer(fork.Options{
		Name: f.Name, URLs: []string{f.URL}, Store: f.Store, Network: f.Network, Peers: upstream, Logger: f.Logger,
	})
}

// Forks returns what compares this replica's history with others.
func (f *Follower) Forks() *fork.Examiner { return f.forks }

// examine returns when ctx ends, or with a doubt of the disk once an operator has given its history up.
func (f *Follower) examine(ctx context.Context) error { return f.withSuccessor(f.forks.Run(ctx)) }

// withSuccessor has the next disk follow the same cluster, if err casts doubt on this one.
func (f *Follower) withSuccessor(err error) error {
	if doubt, ok := errors.AsType[*store.Doubt](err); ok {
		doubt.Successor = f.blankOf(f.Store.Identity().Cluster)
	}
	return err
}

// hearAnswer takes what an answer to a request says of other histories.
func (f *Follower) hearAnswer(a answer) {
	switch {
	case a.Side != nil:
		f.forks.Meet(*a.Side)
	case a.Forked && !a.SameEntries:
		f.forks.StopAlone()
	default:
		f.forks.HearMarks(a.Beat.Marks)
	}
}
