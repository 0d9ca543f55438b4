//go:build external

package clienttest

import (
	"context"
	"fmt"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// npm's etcd3 resumes after the revision in the last header that it saw.
func TestNodeLosesNoEventWithItsConnection(t *testing.T) {
	t.Parallel()
	const values, valueBytes = 60, 100 << 10
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	put := func(key, value string) {
		_, err := client.Put(ctx, key, value)
		s.check(err)
	}
	for i := range values {
		put(fmt.Sprint("large/", i), strings.Repeat("x", valueBytes))
	}
	address, err := url.Parse(s.Node(0).ClientURL)
	s.check(err)
	node := s.start(s.withModules(exec.CommandContext(ctx, "node", "testdata/resume.js", address.Hostname(), address.Port(), fmt.Sprint(values*valueBytes/2))))
	node.await("resumed")
	put("large/last", "")
	if line := <-node.lines; line != fmt.Sprint("events before the last: ", values) {
		t.Errorf("of %d, %s", values, line)
	}
}
