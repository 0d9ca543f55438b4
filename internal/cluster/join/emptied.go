package join

import (
	"context"
	"slices"

	"github.com/swapline/swapline/internal/state"
)

// AllEmptied reports whether each of these members has lost its disk or set it
// aside: a replica with no cluster and no data answers at its address.
func (j *Joiner) AllEmptied(ctx context.Context, members []state.Member) bool {
	answers := j.survey(ctx, j.othersURLs(nil, members))
	return len(members) > 0 && !slices.ContainsFunc(members, func(m state.Member) bool {
		return !slices.ContainsFunc(answers, func(a answer) bool {
			return slices.Contains(m.PeerURLs, a.url) && !a.inCluster() && !a.hasData()
		})
	})
}
