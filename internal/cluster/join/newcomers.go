package join

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// Newcomers asks whoever has taken a member's peer URLs for the members that have joined since the
// membership that this replica knows. If they cannot dial it, it has no other way to hear of them.
// If the one that answers is a known member, that is a sighting too: all may have changed places.
// This member's own listed URLs are asked too, if it runs elsewhere: after an exchange of two, the other is there.
func (s *sentry) Newcomers(ctx context.Context, member uint64) (sightings []peer.Sighting) {
	known, _ := s.roster() // the store is told of a failed read
	id := s.store.Identity()
	for _, a := range s.survey(ctx, s.othersURLs(nil, known.only(member), known.only(id.Member))) {
		theirs := Roster{a.Members, a.AsOf}
		if a.Cluster == id.Cluster && state.Lists(known.Members, a.ID) {
			sightings = append(sightings, peer.Sighting{Member: a.ID, PeerURLs: []string{a.url}})
		}
		if a.Cluster != id.Cluster || theirs.Index <= known.Index || !state.Lists(theirs.Members, id.Member) {
			continue
		}
		for _, m := range theirs.Members {
			if !state.Lists(known.Members, m.ID) {
				sightings = append(sightings, peer.Sighting{Member: m.ID, PeerURLs: m.PeerURLs, Since: theirs.Index})
			}
		}
	}
	return sightings
}
