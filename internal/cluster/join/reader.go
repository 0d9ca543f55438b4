package join

// An empty disk whose settings are a read replica's may be that of a voter, which came by its place as an heir.
// The addresses in those settings may have passed to another store since. So it listens for its cluster
// as any empty disk does, and belonging.go weighs those who call against those who answer.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// FindCluster returns the cluster that a read replica with no file belongs to, or zero. ofSeeds is the one that has
// most of its seeds, or zero. The members are set if the cluster is another than that.
func (o *Outpost) FindCluster(ctx context.Context, ofSeeds uint64) (cluster uint64, members []state.Member, _ error) {
	now := situation{Settings: o.Settings, stated: o.store.ExpectedID(), ofSeeds: ofSeeds}
	now.former, _ = o.store.Dir.Doubted().Identity() // there is usually none
	// Hundreds may start at once, so it asks again only if an answer could outweigh the seeds.
	if given(o.Token) && now.stated == 0 || now.former.Cluster != 0 {
		urls := o.othersURLs(nil, []state.Member{{PeerURLs: o.Seeds}}, now.former.Members)
		now.answers = o.survey(ctx, urls)
		now.answers = append(now.answers, o.surveyBeyond(ctx, urls, now.answers)...)
	}
	if !o.NeverVotes && !wait.Sleep(ctx, time.Until(o.opened.Add(o.listeningTime()))) {
		return 0, nil, context.Cause(ctx)
	}
	// It may be able to dial neither of these, and follow through another read replica.
	hearsay := []answer{{NodeStatus: NodeStatus{Cluster: ofSeeds, Store: now.stated}}}
	if inviter := o.inviter.Load(); inviter != nil && time.Since(inviter.asked) < 2*o.listeningTime() {
		now.answers = append(now.answers, o.survey(ctx, o.othersURLs(nil, inviter.Members))...)
		hearsay = slices.Insert(hearsay, 0, *inviter)
	}
	for _, a := range hearsay {
		if len(answersOf(a.Cluster, now.relevant())) == 0 {
			now.answers = append(now.answers, a)
		}
	}
	own, err := now.clusterToFollow()
	switch {
	case len(own) == 0:
		return 0, nil, err
	case own[0].Cluster == ofSeeds:
		return ofSeeds, nil, nil
	}
	return own[0].Cluster, own[0].Members, nil
}

// serveInvitation takes the call of a cluster in which this replica has inherited a place.
func (o *Outpost) serveInvitation(_ context.Context, from peer.Identity, body []byte) ([]byte, error) {
	var got invitation
	if err := json.Unmarshal(body, &got); err != nil || from.Cluster == 0 || !o.inherits(got.Members) {
		return nil, err
	}
	if stated := o.store.ExpectedID(); stated == 0 || got.Store == stated {
		status := NodeStatus{Cluster: from.Cluster, Store: got.Store, Members: got.Members}
		o.inviter.Store(&answer{NodeStatus: status, asked: time.Now()})
	}
	return nil, nil
}

// serveReminder takes a leader's call that has come too late for FindCluster, and comes to the same result.
// A member with no leader does not call, since it may be left over from before a restore.
func (o *Outpost) serveReminder(_ context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	own := o.store.Identity().Cluster
	var got reminder
	if err := json.Unmarshal(body, &got); err != nil || got.Cluster == 0 || own == 0 || own == got.Cluster {
		return nil, err
	}
	now := situation{Settings: o.Settings, stated: o.store.ExpectedID()}
	var caller answer
	caller.Cluster, caller.Store, caller.Members, caller.Token = got.Cluster, got.Store, got.Members, got.Token
	if now.foreign(caller) || now.evidenceFor(caller, nil) < hasItsPlace || !now.hasRoleIn(caller) {
		return nil, nil
	}
	// The other region's leader may not have heard yet that this one has taken over.
	if o.NeverVotes || o.HasPlace() || o.store.Identity().Regions.Replaced(got.Cluster) {
		return nil, nil
	}
	o.Stop(&store.Doubt{
		Reason:    fmt.Sprintf("this replica is a voter of cluster %x, and has been following cluster %x", got.Cluster, own),
		Successor: &datadir.Identity{Cluster: got.Cluster, Members: got.Members, ReadReplica: true},
	})
	return nil, nil
}
