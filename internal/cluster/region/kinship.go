package region

// Founders go on from the longest disk. So before an order is given, that disk must show that it went on from each of the others.
// Its log still has digests then which its file has dropped, and a refusal changes nothing.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
)

// compareWith, before a card in the body of a call for a card, asks for the kinship of that card's disk.
const compareWith = "compare with "

func (a *Agent) history() epoch.History {
	if id := a.Store.Identity(); id.Seed != nil {
		return id.Accepted
	}
	return a.Store.History()
}

func (a *Agent) describeDisk() (history, milestone []byte) {
	view := a.Store.Backend.Pin()
	defer view.Release()
	file, _ := state.MilestoneOf(view) // the store is told of a failed read
	return a.history().Append(nil), (&state.DeltaHead{Milestone: file}).Append(nil)
}

func (a *Agent) kinshipOf(encodedCard []byte) (rollcall.Kinship, error) {
	other, err := decodeCard(encodedCard)
	theirs, badHistory := epoch.Decode(other.History)
	file, badMilestone := state.DecodeDelta(other.Milestone)
	if err := errors.Join(err, badHistory, badMilestone); err != nil {
		return "", err
	}
	view := a.Store.Backend.Pin()
	defer view.Release()
	return rollcall.KinshipOf(view, a.history(), theirs, file.Milestone)
}

// compareDisks sets the rank of each of a draft's replies.
func (a *Agent) compareDisks(ctx context.Context, d draft) error {
	described := func(r reply) bool { return d.mayFound(r.card) && len(r.History) > 0 }
	wanted := those(d.replies, func(r reply) bool { return described(r) && !slices.Contains(d.giveUp, r.Name) })
	if len(wanted) == 0 {
		return nil
	}
	best := slices.MaxFunc(wanted, func(a, b reply) int { return cmp.Compare(a.Applied, b.Applied) })
	place := d.next.Primary.Replicas[slices.IndexFunc(d.replies, func(r reply) bool { return r.Name == best.Name })]
	for i, r := range d.replies {
		settled := r.Promoting && best.Promoting && !slices.Contains(d.giveUp, r.Name) // by an earlier order
		if !described(r) || settled || bytes.Equal(r.History, best.History) {
			continue
		}
		other, err := encodeCard(r.card)
		if err != nil {
			return err
		}
		verdict, err := a.askForOrder(ctx, place, append([]byte(compareWith), other...))
		if err != nil {
			return refusef("%q has not compared its disk with that of %q, so give the order again: %v", best.Name, r.Name, err)
		}
		d.replies[i].rank, err = rankOf(best.card, r.card, verdict.Kinship)
		if err != nil {
			return err
		}
	}
	return nil
}

// rankOf ranks two disks that may found a cluster together, and so have the data of one cluster.
func rankOf(best, other card, kinship rollcall.Kinship) (rollcall.Rank, error) {
	ours, oursErr := epoch.Decode(best.History)
	theirs, theirsErr := epoch.Decode(other.History)
	rank := rollcall.RankOf(rollcall.Disk{History: ours}, rollcall.Disk{History: theirs}, kinship)
	return rank, errors.Join(oursErr, theirsErr)
}

// ofRank names the replicas that have this rank, and were not given up.
func (d draft) ofRank(rank rollcall.Rank) []string {
	found := those(d.replies, func(r reply) bool { return r.rank == rank && !slices.Contains(d.giveUp, r.Name) })
	return convert(found, func(r reply) string { return r.Name })
}

// requireKin refuses to drop a disk whose writes the best may lack, unless the operator has given it up.
// One whose log is only longer passes: the founders rank their disks again, with their logs applied.
func (d draft) requireKin(revision int64) error {
	if forked := d.ofRank(rollcall.Parted); len(forked) > 0 {
		return refusef("a rollback has parted the history of %q from that of the most advanced disk, at revision %d, so each may have writes that the other lacks: "+
			"name in --give-up the replicas of the history that you do not want", forked, revision)
	}
	if old := d.ofRank(rollcall.Unproven); len(old) > 0 {
		return refusef("the most advanced disk, at revision %d, is compacted past %q, and so cannot show that it has all of their writes. "+
			"It does, unless voters were rolled back with their memory. To go on, name them in --give-up, "+
			"and leave them running", revision, old)
	}
	return nil
}
