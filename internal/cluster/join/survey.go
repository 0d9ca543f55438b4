package join

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// A surveyor asks other replicas about themselves, on behalf of one disk. It keeps no state.
type surveyor struct {
	Settings
	store   *store.Store
	network *peer.Network
	logger  *slog.Logger
}

// answer is a status, and where and when it was asked for.
type answer struct {
	NodeStatus
	url   string
	asked time.Time
}

// survey returns the answers at these URLs, whatever their clusters.
func (s surveyor) survey(ctx context.Context, urls []string) []answer {
	answers := make([]answer, len(urls))
	accepted := s.store.Identity().Accepted.Append(nil) // a disk with more answers with the digest that this can be compared with
	var asking sync.WaitGroup
	for i, url := range urls {
		answers[i].url, answers[i].asked = url, time.Now()
		asking.Go(func() { answers[i].NodeStatus, _ = ask[NodeStatus](ctx, s, url, peer.CallNodeStatus, accepted) })
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(a answer) bool { return a.ID == 0 })
}

// surveyBeyond finds members through read replicas, which answer no survey, if these answers have none.
// Every address in a replica's settings may be a read replica's by now.
func (s surveyor) surveyBeyond(ctx context.Context, asked []string, answers []answer) []answer {
	if slices.ContainsFunc(answers, answer.inCluster) {
		return nil
	}
	listed := make([][]state.Member, len(asked))
	var asking sync.WaitGroup
	for i, url := range asked {
		asking.Go(func() {
			claim, _ := ask[Claim](ctx, s, url, peer.CallClaim, []byte(withListing)) // silence lists nobody
			listed[i] = claim.Listing.Members
		})
	}
	asking.Wait()
	urls := slices.DeleteFunc(s.othersURLs(nil, listed...), func(url string) bool { return slices.Contains(asked, url) })
	return those(s.survey(ctx, urls), answer.inCluster)
}

func ask[Reply NodeStatus | Claim](ctx context.Context, s surveyor, url string, method peer.Method, request []byte) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.callTimeout(url))
	defer cancel()
	body, err := s.network.Tell(ctx, url, method, request)
	if err != nil {
		return reply, err
	}
	return reply, json.Unmarshal(body, &reply)
}

// tell sends each notice to its URL.
func (s surveyor) tell(ctx context.Context, notices map[string]contest) {
	var telling sync.WaitGroup
	for url, notice := range notices {
		telling.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, s.callTimeout(url))
			defer cancel()
			notice.Store = s.store.StoreID()
			body, _ := json.Marshal(notice)                         // strings and numbers cannot fail
			_, _ = s.network.Tell(ctx, url, peer.CallContest, body) // it is repeated for as long as they answer
		})
	}
	telling.Wait()
}

// callTimeout bounds a call that is answered at once, on a new connection.
func (s surveyor) callTimeout(url string) time.Duration {
	const trips = 4
	return s.network.Stretch(peer.Address{URL: url}, statusTimeout, trips)
}

// listeningTime is how long an empty disk listens for a member that is missing one at its address.
// That member waits out each URL that is silent, in its dial and again in its calls.
func (s surveyor) listeningTime() time.Duration {
	return s.network.Stretch(peer.Address{}, listeningPeriod(s.PeerURLs), 0) * time.Duration(max(1, len(s.PeerURLs)))
}

// those returns the answers for which holds is true.
func those(answers []answer, holds func(answer) bool) []answer {
	return slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return !holds(a) })
}
