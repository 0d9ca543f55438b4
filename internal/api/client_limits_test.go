//go:build external

package api_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestAUserRenewsALeaseThroughEtcdsProxy(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	h.enableAuth(h.client(h.Node(0)))
	proxied := h.loginThrough(h.grpcProxyTo(h.Node(0).ClientURL), "root")
	lease := must(proxied.Grant(h.ctx, 600)).ID
	must(h.login("root", h.Node(0)).KeepAliveOnce(h.ctx, lease))
	soon, cancel := context.WithTimeout(h.ctx, 3*time.Second)
	defer cancel()
	knownbug.Fails(t, second(proxied.KeepAliveOnce(soon, lease)))
}

func TestBalancingSparesRawWatchStreamsOnAGoClientsConnection(t *testing.T) {
	const streams = 60
	h := start(t, cluster.Options{Size: 3})
	ended := make(chan error, streams)
	for range streams {
		stream := must(pb.NewWatchClient(h.client(h.Node(0)).ActiveConnection()).Watch(h.ctx))
		create := &pb.WatchCreateRequest{Key: []byte("k")}
		h.expect("create", stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}), nil)
		must(stream.Recv())
		go func() {
			var err error
			for err == nil { // a progress notification comes first
				_, err = stream.Recv()
			}
			ended <- err
		}()
	}
	var fault error
	select {
	case fault = <-ended:
	case <-time.After(25 * time.Second):
	}
	knownbug.FailsAtTimes(t, fault)
}
