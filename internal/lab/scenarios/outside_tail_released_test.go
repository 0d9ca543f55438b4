//go:build external

package scenarios

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestAHugeRevisionReachesAnOutsideWatchOnceTheUpstreamIsUpgraded(t *testing.T) {
	const keys = 40
	m := startBuild(t, clustertest.FourthRelease(t), 1)
	voter := m.Node(0)
	partial, err := m.AddPartialReplica("in/")
	m.must(err)
	m.must(partial.WaitHealthy(m.within(patience)))
	m.roll(m.current, partial)
	m.fill(voter, "big/", keys, 1<<20)
	deletion, err := m.goClient(voter).Delete(m.within(patience), "big/", clientv3.WithPrefix())
	m.must(err)
	watch := func() clientv3.WatchResponse {
		return <-m.goClient(partial).Watch(m.within(patience), "big/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deletion.Header.Revision))
	}
	refusal := watch()
	m.matches(fmt.Sprint(refusal.Err()), "over 32 MiB of events")
	m.roll(m.current, voter)
	m.must(partial.WaitHealthy(m.within(patience)))
	if response := watch(); len(response.Events) != keys {
		t.Errorf("the watch got %d events and %v", len(response.Events), response.Err())
	}
}
