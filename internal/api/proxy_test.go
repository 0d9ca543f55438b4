//go:build external

package api_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (h harness) runBeside(program string, arguments ...string) {
	command := exec.CommandContext(h.ctx, program, arguments...)
	h.expect("start "+program, command.Start(), nil)
	h.t.Cleanup(func() { _ = command.Wait() })
}

func (h harness) grpcProxyTo(endpoint string) (address string) {
	address = clustertest.FreeAddress(h.t)
	h.runBeside("etcd", "grpc-proxy", "start", "--endpoints", endpoint, "--listen-addr", address, "--data-dir", h.t.TempDir())
	return address
}

// nginxTo gives each stream a connection of its own.
func (h harness) nginxTo(n *cluster.Node) (address string) {
	const config = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
	access_log off; client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	server { listen %s http2; location / { grpc_pass grpc://%s; } }
}`
	address, dir := clustertest.FreeAddress(h.t), h.t.TempDir()
	h.expect("configure nginx", os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, config, address, strings.TrimPrefix(n.ClientURL, "http://")), 0o600), nil)
	h.runBeside("nginx", "-e", "stderr", "-p", dir, "-c", "nginx.conf")
	return address
}

func (h harness) loginThrough(proxy, user string) *clientv3.Client {
	nobody := h.clientWith(clientv3.Config{Endpoints: []string{proxy}})
	h.expect("reach the cluster", cluster.Poll(h.ctx, func() error { return second(nobody.Authenticate(h.ctx, user, password)) }), nil)
	return h.clientWith(clientv3.Config{Endpoints: []string{proxy}, Username: user, Password: password})
}

// Promises: watch-1, watch-12.
func TestANewPasswordSilencesNoWatchBehindEtcdsProxy(t *testing.T) {
	for _, route := range []string{"direct", "through nginx"} {
		t.Run(route, func(t *testing.T) {
			h := start(t, cluster.Options{Size: 1})
			n := h.Node(0)
			h.enableAuth(h.client(n))
			endpoint := n.ClientURL
			if route != "direct" {
				endpoint = h.nginxTo(n)
			}
			proxy := h.grpcProxyTo(endpoint)
			h.watch(h.loginThrough(proxy, "machine"), "mine/machine")
			other := h.watch(h.loginThrough(proxy, "root"), "mine/root")

			must(h.login("root", n).UserChangePassword(h.ctx, "machine", "rotated"))
			must(h.login("root", n).Put(h.ctx, "mine/root", "v"))
			select {
			case response := <-other:
				h.expect("the other user's watch", response.Err(), rpctypes.ErrCompacted)
			case <-time.After(20 * time.Second):
				t.Error("the other user's watch got neither the event nor an error")
			}
		})
	}
}

// After a restart, a resumed watch can be the first that the replica hears from the proxy.
//
// Promises: watch-12.
func TestEtcdsProxyIsKnownByItsFirstRequest(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	h.enableAuth(h.client(h.Node(0)))
	for _, likeProxy := range []bool{true, false} {
		stream := must(pb.NewWatchClient(h.Node(0).Conn()).Watch(h.ctx))
		create := &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: 1, ProgressNotify: true, PrevKv: likeProxy}
		h.expect("create", stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}), nil)
		if first := must(stream.Recv()); first.Canceled == likeProxy {
			t.Fatalf("%v got %v", create, first)
		}
		if likeProxy && must(stream.Recv()).CompactRevision != 1 {
			t.Error("the proxy's watch did not end as compacted at its start")
		}
	}
}

// npm's etcd3 never cancels a watch that the server has ended, so the proxy keeps that one.
//
// Promises: watch-1.
func TestAnEndedWatchSilencesNoLaterOneBehindEtcdsProxy(t *testing.T) {
	for _, end := range []string{"refused", "compacted"} {
		t.Run(end, func(t *testing.T) {
			h := start(t, cluster.Options{Size: 1})
			n := h.Node(0)
			h.enableAuth(h.client(n))
			proxy, root := h.grpcProxyTo(n.ClientURL), h.login("root", n)
			h.watch(h.loginThrough(proxy, "machine"), "mine/machine")
			conn := h.loginThrough(proxy, "root").ActiveConnection()
			soon, cancel := context.WithTimeout(h.ctx, 30*time.Second)
			defer cancel()
			stream := must(pb.NewWatchClient(conn).Watch(soon))
			watchFrom := func(revision int64) {
				create := &pb.WatchCreateRequest{Key: []byte("mine/root"), StartRevision: revision}
				h.expect("create", stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}), nil)
			}
			if end == "compacted" {
				must(root.Compact(h.ctx, must(root.Put(h.ctx, "k", "")).Header.Revision, clientv3.WithCompactPhysical()))
			}
			watchFrom(1)
			if must(stream.Recv()); end == "refused" {
				must(root.UserChangePassword(h.ctx, "machine", "rotated"))
			}
			for heard := 0; heard < 3; { // the first may outrun the merge
				response, err := stream.Recv()
				if h.expect("hear a put", err, nil); response.Canceled {
					watchFrom(0)
					continue
				}
				heard += len(response.Events)
				must(root.Put(h.ctx, "mine/root", "v"))
			}
			must(root.Get(soon, "mine/root", clientv3.WithSerializable())) // which waits for every revision that has been shown
		})
	}
}
