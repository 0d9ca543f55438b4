package join

// An empty disk whose settings are a read replica's may be that of a voter, which came by its place as an heir.
// The addresses in those settings may have passed to another store since. So it listens for its cluster
// as any empty disk does, and belonging.go weighs those who call against those who answer.

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// FindCluster returns the cluster that a read replica with no file belongs to, or zero. ofSeeds is the one that has
// most of its seeds, or zero. The members are set if the cluster is another than that.
func (o *Outpost) FindCluster(ctx context.Context, ofSeeds uint64) (cluster uint64, members []state.Member, _ error) {
	now := situation{Settings: o.Settings, stated: o.store.ExpectedID(), ofSeeds: ofSeeds}
	now.former, _ = o.store.Dir.Doubted().Identity() // there is usually none
	// Hundreds may start at once, so it asks again only if an answer could outweigh the seeds.
	if given(o.Token) && now.stated == 0 || now.former.Cluster != 0 || o.Voted.Cluster != 0 {
		urls := o.othersURLs(nil, []state.Member{{PeerURLs: o.Seeds}}, now.former.Members, o.Voted.Members)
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

// Claimed reports whether the leader of another cluster has lately called this replica as its voter. It must then
// serve nobody. Either it follows a trial restore, or that leader is left over from before a real one: only an
// operator knows which.
func (o *Outpost) Claimed() bool {
	at := o.claimedAt.Load()
	return at != nil && time.Since(*at) < claimLifetime
}

// serveReminder takes a leader's call that has come too late for FindCluster.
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
	o.claimedAt.Store(new(time.Now()))
	o.contests.Do(func() {
		o.logger.Error("refusing clients: this replica follows one cluster, and another lists it as a voter. "+
			"To keep to the first, stop the other or remove this member from it. "+
			"To vote in the other, move this data directory away and correct --follow",
			"follows", hexID(own), "other", hexID(got.Cluster))
	})
	return nil, nil
}
