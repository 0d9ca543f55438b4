//go:build faults

package scenarios

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// grpc.WithStreamInterceptor replaces the client's own interceptor, which adds the
// header by which a replica knows it. A chained one leaves that in place.
func TestGoClientWithItsOwnStreamInterceptorIsMovedFromACutOffReplica(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	cut := followers[0]
	pass := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		return open(ctx, desc, conn, method, options...)
	}
	watchWith := func(option grpc.DialOption) clientv3.WatchChan {
		client := clustertest.Client(t, clientv3.Config{Endpoints: []string{cut.ClientURL}, DialOptions: []grpc.DialOption{option}})
		watch := client.Watch(s.within(2*patience), "k", clientv3.WithCreatedNotify())
		if !(<-watch).Created {
			t.Fatal("the watch was not created")
		}
		client.SetEndpoints(leader.ClientURL) // for the next stream
		return watch
	}
	chained, replaced := watchWith(grpc.WithChainStreamInterceptor(pass)), watchWith(grpc.WithStreamInterceptor(pass))
	s.Partition(cluster.BlackHole, cut)
	s.put(leader, "k", "new")
	if !hearsAnEvent(chained, patience) {
		t.Fatal("the client with a chained interceptor heard nothing")
	}
	if !hearsAnEvent(replaced, longEnough) {
		t.Error("the watch stayed silent at the replica that is cut off")
	}
}

func hearsAnEvent(watch clientv3.WatchChan, limit time.Duration) bool {
	for deadline := time.After(limit); ; {
		select {
		case response, open := <-watch:
			if !open || len(response.Events) > 0 {
				return open
			}
		case <-deadline:
			return false
		}
	}
}
