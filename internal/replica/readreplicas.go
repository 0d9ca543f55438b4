package replica

import (
	"context"
	"encoding/json"
	"strconv"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/status"
)

// mostSurveyed bounds the read replicas that one survey asks, since anybody may start one. The rest are only named.
const mostSurveyed = 128

// SurveyAll is Survey with the read replicas.
func (r *Replica) SurveyAll(ctx context.Context) status.Cluster {
	others := make(chan []status.Replica, 1)
	go func() { others <- censusTaker{r}.surveyReadReplicas(ctx) }()
	cluster := r.Survey(ctx)
	cluster.Add(<-others...)
	return cluster
}

func (t censusTaker) surveyReadReplicas(ctx context.Context) []status.Replica {
	cards, err := t.census.All(ctx)
	if err != nil {
		cards = t.census.Branch()
	}
	var calls sync.WaitGroup
	reports := make([]status.Replica, 0, len(cards))
	for _, card := range cards[1:] {
		if !card.ReadReplica {
			continue
		}
		reports = append(reports, status.Replica{
			ID: strconv.FormatUint(card.ID, 16), Name: card.Name, Role: status.ReadReplica, Zone: card.Zone, Partial: len(card.Prefixes) > 0, Unasked: true,
		})
		if named := &reports[len(reports)-1]; len(reports) <= mostSurveyed && len(card.PeerURLs) > 0 {
			calls.Go(func() {
				var report status.Replica
				reply, err := t.askMember(ctx, state.Member{ID: card.ID, PeerURLs: card.PeerURLs}, peer.CallReport, nil)
				if err == nil && json.Unmarshal(reply, &report) == nil {
					*named = report
				}
			})
		}
	}
	calls.Wait()
	return reports
}
