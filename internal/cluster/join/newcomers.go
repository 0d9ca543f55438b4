package join

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/peer"
)

// Newcomers asks whoever has taken a member's peer URLs for the members that have joined since the
// membership that this replica knows. If they cannot dial it, it has no other way to hear of them.
func (j *Joiner) Newcomers(ctx context.Context, member uint64) (sightings []peer.Sighting) {
	known, _ := j.roster() // the store is told of a failed read
	id := j.store.Identity()
	for _, a := range j.survey(ctx, j.othersURLs(nil, known.only(member))) {
		theirs := Roster{a.Members, a.AsOf}
		if a.Cluster != id.Cluster || theirs.Index <= known.Index || !theirs.has(id.Member) {
			continue
		}
		for _, m := range theirs.Members {
			if !known.has(m.ID) {
				sightings = append(sightings, peer.Sighting{Member: m.ID, PeerURLs: m.PeerURLs, Since: theirs.Index})
			}
		}
	}
	return sightings
}
