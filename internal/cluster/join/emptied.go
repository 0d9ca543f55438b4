package join

import (
	"context"
	"slices"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// AllEmptied reports whether each of these members has lost its disk or set it aside. At its address there
// answers a replica with no cluster and no data, or a read replica that has nothing of this cluster.
func (j *Joiner) AllEmptied(ctx context.Context, members []state.Member) bool {
	answers := j.survey(ctx, j.othersURLs(nil, members))
	return len(members) > 0 && !slices.ContainsFunc(members, func(m state.Member) bool {
		return !slices.ContainsFunc(answers, func(a answer) bool {
			return slices.Contains(m.PeerURLs, a.url) && !a.inCluster() && !a.hasData()
		}) && !j.missedPromotion(ctx, m)
	})
}

// missedPromotion reports whether a voter's replica is still the read replica that it was before its region
// was promoted by force. It takes its place only once there is a leader.
func (j *Joiner) missedPromotion(ctx context.Context, m state.Member) bool {
	regions := j.store.Identity().Regions
	return len(regions.Takeovers) > 0 && slices.ContainsFunc(m.PeerURLs, func(url string) bool {
		claim, err := ask[Claim](ctx, j.surveyor, url, peer.CallClaim, nil)
		return err == nil && (regions.Replaced(claim.Cluster) || claim.Cluster == j.store.Identity().Cluster && claim.Last.Index == 0)
	})
}
