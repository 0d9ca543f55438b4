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

// A replica with a region is a member while the cluster lists its peer URL, and otherwise a read replica. It keeps
// its disk through a change of role, but never its ID: it is admitted as any new disk is, under the ID of one run.

// ErrNewRole ends a replica's life. Opened again, it has the role that its disk then says.
var ErrNewRole = errors.New("the replica changes its role")

func (s Settings) listedIn(members []state.Member) bool {
	return slices.ContainsFunc(members, func(m state.Member) bool { return peer.Overlap(m.PeerURLs, s.PeerURLs) })
}

// follows reports whether an empty disk is to be a read replica of the cluster that gave these answers.
func (s situation) follows(cluster []answer) bool {
	return s.Region != "" && !s.listedIn(slices.MaxFunc(cluster, func(a, b answer) int { return cmp.Compare(a.AsOf, b.AsOf) }).Members)
}

// Enlist applies for the place that the cluster has at this read replica's address. The admission is zero if there is none.
func (o *Outpost) Enlist(ctx context.Context) (Admission, error) {
	known, err := o.roster()
	if err != nil || !o.listedIn(known.Members) || len(o.othersURLs(nil, known.Members)) == 0 {
		return Admission{}, err
	}
	if err := vfs.RequireLastingIdentity(o.store.Dir.Path()); err != nil {
		return Admission{}, err
	}
	consent, refusal := o.apply(ctx, o.store.Identity().Cluster, o.othersURLs(nil, known.Members))
	if consent.Cluster == 0 {
		return consent, errors.New(cmp.Or(refusal, "the cluster has no leader"))
	}
	// As a member it must not meet a membership from before its own.
	return consent, o.store.Applier.Await(ctx, consent.Since)
}

// BecomeMember gives a read replica's closed disk the place that it was admitted to.
func BecomeMember(disk datadir.Disk, consent Admission) error {
	id, err := disk.Identity()
	if err != nil {
		return err
	}
	if err := raftlog.Adopt(disk.Log()); err != nil { // a read replica may have begun as a copy
		return err
	}
	id.ReadReplica, id.AcceptedAt = false, 0
	id.Member, id.Since, id.Members = consent.Member, consent.Since, consent.Members
	id.Received = datadir.Received{Origin: store.UnknownOrigin, Index: consent.Since} // a read replica does not note whose file it took
	return disk.SaveIdentity(id)
}

// BecomeReadReplica is for the closed disk of a member that has been removed.
func BecomeReadReplica(disk datadir.Disk) error {
	id, err := disk.Identity()
	if err != nil {
		return err
	}
	id.ReadReplica, id.WasMember = true, true
	id.Member, id.Since, id.Founding, id.Order = datadir.NewID(), 0, nil, 0
	return disk.SaveIdentity(id)
}
