//go:build external

package api_test

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: watch-1, watch-12.
func TestANewPasswordSilencesNoWatchBehindEtcdsProxy(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n, address := h.Node(0), clustertest.FreeAddress(t)
	h.enableAuth(h.client(n))
	proxy := exec.CommandContext(h.ctx, "etcd", "grpc-proxy", "start", "--endpoints", n.ClientURL, "--listen-addr", address, "--data-dir", t.TempDir())
	h.expect("start the proxy", proxy.Start(), nil)
	t.Cleanup(func() { _ = proxy.Wait() })
	watch := func(user string) clientv3.WatchChan {
		return h.watch(h.clientWith(clientv3.Config{Endpoints: []string{address}, Username: user, Password: password}), "mine/"+user)
	}
	watch("machine")
	other := watch("root")

	must(h.login("root", n).UserChangePassword(h.ctx, "machine", "rotated"))
	must(h.login("root", n).Put(h.ctx, "mine/root", "v"))
	soon, cancel := context.WithTimeout(h.ctx, 20*time.Second)
	defer cancel()
	select {
	case response := <-other:
		h.expect("the other user's watch", response.Err(), rpctypes.ErrCompacted)
	case <-soon.Done():
		t.Error("the other user's watch got neither the event nor an error")
	}
}
