package join

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A replica with a region is a member while the cluster lists its peer URL, and otherwise a read replica. Any other
// changes its role only when it takes a voter's place, or loses its own to an heir. It keeps its disk
// through a change of role, but never its ID: it is admitted as any new disk is, under the ID of one run.

// ErrNewRole ends a replica's life. Opened again, it has the role that its disk then says.
var ErrNewRole = errors.New("the replica changes its role")

func (s Settings) listedIn(members []state.Member) bool {
	return slices.ContainsFunc(members, func(m state.Member) bool { return peer.Overlap(m.PeerURLs, s.PeerURLs) })
}

// contradicts reports whether the settings name the other role. Those with a region name none.
func (s Settings) contradicts(readReplica bool) bool {
	return s.Region == "" && readReplica != (len(s.Seeds) > 0)
}

// inherits reports whether the place at this replica's address was given to it as an heir.
// Another read replica that has come by the address has another name.
func (s Settings) inherits(members []state.Member) bool {
	return slices.ContainsFunc(members, func(m state.Member) bool {
		return len(m.Formerly) > 0 && m.Name == s.Name && peer.Overlap(m.PeerURLs, s.PeerURLs)
	})
}

// Succeeded reports whether one of the members has the place that a replica with this ID, or at these URLs, once had.
// since is an index at which that replica was a member, or zero for an empty disk.
func Succeeded(members []state.Member, id, since uint64, peerURLs []string) bool {
	wasIt := func(h state.Holder) bool { return h.ID == id || since <= h.Until && peer.Overlap(h.PeerURLs, peerURLs) }
	return slices.ContainsFunc(members, func(m state.Member) bool { return slices.ContainsFunc(m.Formerly, wasIt) })
}

// follows reports whether an empty disk is to be a read replica of the cluster that gave these answers.
func (s situation) follows(cluster []answer) bool {
	members := slices.MaxFunc(cluster, func(a, b answer) int { return cmp.Compare(a.AsOf, b.AsOf) }).Members
	changesRole := s.Region != "" || s.disk.Reassigned || Succeeded(members, s.disk.Member, 0, s.PeerURLs)
	return changesRole && !s.listedIn(members)
}

// HasPlace reports whether the membership lists a place that this read replica is to take.
func (o *Outpost) HasPlace() bool {
	known, _ := o.roster() // the store is told of a failed read
	votersSettings := o.Region != "" || o.store.Identity().Reassigned
	hasPlace := o.inherits(known.Members) || votersSettings && o.listedIn(known.Members)
	return hasPlace && len(o.othersURLs(nil, known.Members)) > 0
}

// Enlist applies for that place. The admission is zero if there is none.
func (o *Outpost) Enlist(ctx context.Context) (Admission, error) {
	known, err := o.roster()
	urls := o.othersURLs(nil, known.Members)
	if err != nil || len(urls) == 0 || !o.HasPlace() {
		return Admission{}, err
	}
	if err := vfs.RequireLastingIdentity(o.store.Dir.Path()); err != nil {
		return Admission{}, err
	}
	// Its upstream has met any disk that it has set aside.
	consent, refusal := o.apply(ctx, o.store.Identity().Cluster, urls, nil)
	if consent.Cluster == 0 {
		return consent, errors.New(cmp.Or(refusal, "no leader answers at the members' peer URLs"))
	}
	// As a member it must not meet a membership from before its own.
	return consent, o.store.Applier.Await(ctx, consent.Since)
}

// BecomeMember gives a read replica's closed disk the place that it was admitted to.
func (s Settings) BecomeMember(disk datadir.Disk, consent Admission) error {
	id, err := disk.Identity()
	if err != nil {
		return err
	}
	if err := raftlog.Adopt(disk.Log()); err != nil { // a read replica may have begun as a copy
		return err
	}
	id.ReadReplica, id.AcceptedAt, id.Reassigned = false, 0, s.contradicts(false)
	id.Member, id.Since, id.Members = consent.Member, consent.Since, consent.Members
	id.Received = datadir.Received{Origin: store.UnknownOrigin, Index: consent.Since} // a read replica does not note whose file it took
	return disk.SaveIdentity(id)
}

// BecomeReadReplica is for the closed disk of a member that has been removed.
func (s Settings) BecomeReadReplica(disk datadir.Disk) error {
	id, err := disk.Identity()
	if err != nil {
		return err
	}
	id.ReadReplica, id.WasMember, id.Reassigned = true, true, s.contradicts(true)
	id.Member, id.Since, id.Founding, id.Order = datadir.NewID(), 0, nil, 0
	return disk.SaveIdentity(id)
}

// BlankReadReplica returns the identity of an empty disk that follows the cluster with these members.
func (s Settings) BlankReadReplica(cluster uint64, members []state.Member) datadir.Identity {
	return datadir.Identity{Cluster: cluster, Members: members, ReadReplica: true, Reassigned: s.contradicts(true)}
}
