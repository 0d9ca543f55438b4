//go:build faults

package scenarios

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The fetching replica cannot borrow a revision of 36 MB, so its watchers stay
// behind the writes that it acknowledges, until it moves their streams.
func TestWatchThatIsMovedBeforeItsReplicaReachesItsStartHearsNothingEarlier(t *testing.T) {
	f := startFetching(t, func(f fetching) { f.fill(f.leader, "huge/", 36, 1<<20) }, nothing)
	ctx := f.within(2 * patience)
	<-f.as("", f.behind).Watch(ctx, "huge/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	_, err := f.as("", f.leader).Delete(ctx, "huge/", clientv3.WithPrefix())
	f.must(err)

	f.put(f.behind, "k", "before")
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{f.behind.ClientURL}})
	watch := client.Watch(ctx, "k", clientv3.WithCreatedNotify())
	<-watch
	client.SetEndpoints(f.leader.ClientURL) // for the next stream
	f.put(f.leader, "k", "after")
	response := f.firstResponse(watch)
	f.must(response.Err())
	if value := string(response.Events[0].Kv.Value); value != "after" {
		t.Errorf("a watch from now heard the put of %q", value)
	}
}
