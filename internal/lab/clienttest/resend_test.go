//go:build external

package clienttest

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The reply is over a quarter of the heap's limit. npm's etcd3 sends any call again after Unavailable.
func TestNodesWriteAppliesOnceThoughItsReplyHasNoRoom(t *testing.T) {
	t.Parallel()
	const values, valueBytes = 40, 1 << 20
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1, Env: []string{"GOMEMLIMIT=128MiB"}})}
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	for i := range values {
		_, err := client.Put(ctx, fmt.Sprint("large/", i), strings.Repeat("x", valueBytes))
		s.check(err)
	}
	s.start(s.withModules(exec.CommandContext(ctx, "node", "testdata/resend.js", s.Node(0).ClientURL))).await("ended:")
	reply, err := client.Get(ctx, "once")
	s.check(err)
	if len(reply.Kvs) == 0 {
		t.Fatal("the write was never applied")
	}
	var fault error
	if times := reply.Kvs[0].Version; times > 1 {
		fault = fmt.Errorf("one transaction was applied %d times", times)
	}
	knownbug.Fails(t, fault)
}
