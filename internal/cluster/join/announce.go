package join

// A member that was added while the other survivors were down is on none of their lists.
// Once accepted, it tells the founders that would go on without it what its disk has.

import (
	"context"

	"github.com/swapline/swapline/internal/wait"
)

// announce makes an accepted member's claim until ctx ends.
func (s *starter) announce(ctx context.Context) {
	now := s.situation()
	own := now.nodeStatus()
	if !own.TakesClaims {
		return
	}
	claim := Claim{Revision: own.Revision, Replica: s.title(), Member: s.Name, URL: s.PeerURLs[0], Store: own.Store, Cluster: own.Origin, History: own.History, Owner: own.Owner}
	claim.Last.Index, claim.Last.Term, claim.Milestone = own.Contents.Index, own.Contents.Term, own.Milestone
	for urls := s.othersURLs(now.founders(), now.file.members); ; {
		notices := map[string]contest{}
		for _, a := range s.survey(ctx, urls) {
			if a.TakesClaims && a.Charter != own.Charter {
				notices[a.url] = contest{Disk: a.ID, Claim: &claim}
			}
		}
		s.tell(ctx, notices)
		if !wait.Sleep(ctx, listeningPeriod(urls)/callsPerListening) {
			return
		}
	}
}
