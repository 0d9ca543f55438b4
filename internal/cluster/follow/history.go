package follow

// Voters whose disks were rolled back go on with other entries at indexes that a read replica has.
// So an upstream compares histories before it feeds one. A read replica applies all that it
// has received, which can take seconds, so its history is that of its log and not of its file.

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
)

var errForked = errors.New("the upstream has another history")

// history returns that of the replica which asks.
func (r request) history() epoch.History {
	if r.History.Last == 0 {
		return epoch.Entry(r.Applied.Index, r.Applied.Term, 0)
	}
	return r.History
}

func (r *request) setHistory(own epoch.History) {
	r.whole, r.History, r.Applied = own, own.Recent(), epoch.TermBoundary{Index: own.Last, Term: own.Newest().Term}
}

// forksFrom compares a downstream's history with this replica's. A leader also knows where its own epoch ends,
// and only one that was reverted with its memory, and so goes on in that epoch, can meet a replica that has more of it.
func (s *Server) forksFrom(theirs epoch.History) bool {
	way, _ := s.Routes.Get()
	relation := epoch.Compare(s.Store.DigestedFor(s.Store.History(), theirs), theirs)
	return relation == epoch.Forked || relation == epoch.Ahead && way.Leading && theirs.Newest().Term == way.Term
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

// forked is the doubt of a disk that the cluster has not gone on from.
func (f *Follower) forked(reason string) error {
	doubt := store.Forked(reason, epoch.History{})
	doubt.Successor = f.blankOf(f.Store.Identity().Cluster)
	return doubt
}
