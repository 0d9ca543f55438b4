package region

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/region/regionpb"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// stepsDownOnRelease6 is that release's rule for two clusters that were promoted in the place of one.
func stepsDownOnRelease6(ours state.Takeover, theirs *regionpb.Takeover) bool {
	return theirs.AtUnixMicros > ours.At ||
		theirs.AtUnixMicros != ours.At && theirs.Cluster == ours.Cluster && theirs.Region == ours.Region
}

func TestARegionOnRelease6IsShownNoLaterPromotionToStepDownFor(t *testing.T) {
	east := state.Takeover{Cluster: 1, Region: "east", At: 20}
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	storetest.Must(t, disk.UpdateIdentity(func(id *datadir.Identity) {
		id.Regions = state.Regions{
			Primary: state.Region{Name: "east", Replicas: membersOf("ab")}, Takeovers: []state.Takeover{east},
			Standby: state.Region{Name: "west", Replicas: membersOf("x")},
		}
	}))
	agent := &Agent{Options: Options{Store: disk.Store, Working: func() bool { return true }}}
	for name, c := range map[string]struct {
		caller    string
		its       state.Takeover
		stepsDown bool
	}{
		"the other region, forced earlier": {"x", state.Takeover{Cluster: 1, Region: "west", At: 10}, false},
		"an order to this one that failed": {"b", state.Takeover{Cluster: 1, Region: "east", At: 10}, true},
		"a restore of this one":            {"b", east, false},
		"a restore of it elsewhere":        {"r", east, false},
	} {
		body, err := agent.serveCard(t.Context(), peer.Identity{}, []byte(askBackAt+membersOf(c.caller)[0].PeerURLs[0]))
		var sent regionpb.Card
		storetest.Must(t, err)
		storetest.Must(t, proto.Unmarshal(body, &sent))
		if got := stepsDownOnRelease6(c.its, sent.Regions.Takeovers[0]); got != c.stepsDown {
			t.Errorf("%s steps down: %v", name, got)
		}
		read, err := decodeCard(body)
		if err != nil || read.Regions.Takeovers[0].At != east.At || !read.Regions.Replaced(east.Cluster) {
			t.Errorf("%s on this build reads %+v and %v", name, read.Regions, err)
		}
	}
}
