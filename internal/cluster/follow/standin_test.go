package follow

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAStandInLastsOnlyUntilTheNextSearch(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	f := New(Options{Store: disk.Store, Routes: route.NewTable(), Metrics: prometheus.NewRegistry()})
	voter, last := peer.Address{URL: "http://voter", Member: 2}, route.Route{Leader: 2, Term: 3}

	f.useStandIn(&search{standIn: &feed{address: voter}}, last)
	way, _ := f.Routes.Get()
	storetest.Equal(t, "the next hop", way.Upstream, voter)

	f.useStandIn(&search{}, last)
	way, _ = f.Routes.Get()
	storetest.Equal(t, "the route after a search that found none", way, last)
}
