package follow

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The whole tree below a small replica waits for it.
func TestPartialReplicasCountAgainstAFullUpstreamsRoom(t *testing.T) {
	const crowd = partialPerCore
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	s := &Server{ServerOptions: ServerOptions{Store: disk.Store, FanOut: 1}}
	s.Sifter, s.below = sift.New(disk.Store, prometheus.NewRegistry()), []*downstream{{id: crowd + 1}}
	req := request{Newest: compat.Newest, TakesFile: true, Part: &part{Prefixes: state.Prefixes{"a"}, Afresh: true}}
	for id := range uint64(crowd) {
		s.considerPartial(id+1, req, answer{Sifts: true, Beat: beat{Position: Position{Current: true}}})
	}
	var fault error
	if len(s.partial) == crowd {
		fault = fmt.Errorf("an upstream that has no room takes all of %d partial replicas", crowd)
	}
	knownbug.Fails(t, fault)
}
