//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The settings are those of docs/operate/clients.md.
func TestGoClientsWithPingsKeepTheirLeasesAndWatchesWhenAReplicaGoesDark(t *testing.T) {
	const clients, ttl = 20, 30
	c := clustertest.Start(t, cluster.Options{Size: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var sessions []*concurrency.Session
	var watches []clientv3.WatchChan
	for range clients {
		client := clustertest.Client(t, clientv3.Config{
			Endpoints: c.Endpoints(), PermitWithoutStream: true,
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second,
		})
		// Until its first renewal is answered, Go's client gives a lease up after 5 s, whatever its TTL and its pings.
		lease, err := client.Grant(ctx, ttl)
		check(err)
		renewals, err := client.KeepAlive(ctx, lease.ID)
		check(err)
		<-renewals
		session, err := concurrency.NewSession(client, concurrency.WithLease(lease.ID))
		check(err)
		watch := client.Watch(clientv3.WithRequireLeader(ctx), "config", clientv3.WithCreatedNotify())
		<-watch
		sessions, watches = append(sessions, session), append(watches, watch)
	}

	c.Node(0).Pause()
	afterAnyElection := time.Now().Add(5 * time.Second)
	operator := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()[1:]})
	check(cluster.Poll(ctx, func() error { _, err := operator.Put(ctx, "config", "dark"); return err }))
	for i, session := range sessions {
		if change := <-watches[i]; len(change.Events) == 0 {
			t.Fatalf("a watch ended with %v", change.Err())
		}
		check(cluster.Poll(ctx, func() error {
			if session.Ctx().Err() != nil {
				t.Fatal("a client gave its lease up")
			}
			lease, err := operator.TimeToLive(ctx, session.Lease())
			if err == nil && time.Duration(ttl-lease.TTL)*time.Second > time.Since(afterAnyElection) {
				err = fmt.Errorf("a lease has not been renewed since, and has %d s left", lease.TTL)
			}
			return err
		}))
	}
}
