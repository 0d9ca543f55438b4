//go:build external

package clienttest

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A cut-off replica refuses the Go client's watch streams. If it also sent nginx's connections
// away, a read would wait a second for nearly each refusal. A busy machine delays only a few.
func TestStreamThatACutOffReplicaRefusesDelaysNoOtherBehindNginx(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := clustertest.Start(t, cluster.Options{Size: 3, Proxy: true})
	followers, err := c.Followers(ctx)
	if err != nil {
		t.Fatal(err)
	}
	conn := behindNginx(t, c)
	setUp := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()})
	_, added := setUp.UserAdd(ctx, "root", "root")
	_, granted := setUp.UserGrantRole(ctx, "root", "root")
	_, enabled := setUp.AuthEnable(ctx)
	login, loggedIn := setUp.Authenticate(ctx, "root", "root")
	if err := errors.Join(added, granted, enabled, loggedIn); err != nil {
		t.Fatal(err)
	}
	cut := followers[0]
	direct := clustertest.Client(t, clientv3.Config{Endpoints: []string{cut.ClientURL}, Token: login.Token})
	if _, err := direct.Get(ctx, "k"); err != nil { // so that its file has the token
		t.Fatal(err)
	}
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{conn.Target()}, Token: login.Token})
	c.Partition(cluster.BlackHole, cut)

	const rounds = 8
	late := 0
	for range rounds {
		if err := cluster.Poll(ctx, func() error { return watchIsRefused(ctx, client) }); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		for range c.Nodes() { // nginx takes them in turn
			if _, err := client.Get(ctx, "k", clientv3.WithSerializable()); err != nil {
				t.Fatal(err)
			}
		}
		if time.Since(began) >= time.Second {
			late++
		}
	}
	if late >= rounds/2 {
		t.Errorf("reads waited a second after %d of %d refusals", late, rounds)
	}
}

// watchIsRefused opens one stream, and returns nil if that ends without a response.
func watchIsRefused(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}) // Recv reports why
	if _, err := stream.Recv(); err == nil {
		return errors.New("the watch was created")
	}
	return nil
}
