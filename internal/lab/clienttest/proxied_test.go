//go:build external

package clienttest

import (
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The follower's own packets pass, so its writes apply and it does not hear of that.
func TestNodesWriteAppliesOnceThoughItTimesOutBehindEtcdsProxy(t *testing.T) {
	t.Parallel()
	voters := clustertest.Start(t, cluster.Options{Size: 3, Proxy: true})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: voters}
	followers, err := s.Followers(ctx)
	s.check(err)
	proxy := clustertest.FreeAddress(t)
	s.start(exec.CommandContext(ctx, "etcd", "grpc-proxy", "start", "--endpoints", followers[0].ClientURL, "--listen-addr", proxy, "--data-dir", t.TempDir()))
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{proxy}})
	repeated := func(key string) (fault error) {
		s.check(cluster.Poll(ctx, func() error {
			reply, err := client.Get(ctx, key)
			if err == nil && reply.Count > 0 && reply.Kvs[0].Version > 1 {
				fault = fmt.Errorf("the %s client's put was applied %d times", key, reply.Kvs[0].Version)
			}
			return err
		}))
		return fault
	}
	s.check(repeated("default")) // which waits for the proxy
	script := s.start(s.withModules(exec.CommandContext(ctx, "node", "testdata/proxied.js", proxy)))
	script.await("connected")
	s.SetLinks(s.Nodes(), followers[:1], cluster.Link{Cut: cluster.BlackHole})
	_, err = fmt.Fprintln(script.input)
	s.check(err)
	script.await("careful:")
	time.Sleep(time.Second) // for the other to time out too
	s.Heal()
	script.await("default:")
	s.check(repeated("careful"))
	knownbug.FailsAtTimes(t, repeated("default"))
}
