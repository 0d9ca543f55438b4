//go:build external

package clienttest

import (
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestNodesShortLeaseOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	voter := clustertest.Start(t, cluster.Options{Size: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: voter}
	script := s.start(s.withModules(exec.CommandContext(ctx, "node", "testdata/outage.js", s.Node(0).ClientURL)))
	script.await("holding")
	s.Node(0).Kill()
	time.Sleep(500 * time.Millisecond) // for three streams to find it down
	s.check(s.Node(0).Start())
	_, err := fmt.Fprintln(script.input)
	s.check(err)
	if fate := <-script.lines; fate != "kept" {
		t.Fatalf("with the breaker off, the client printed %q", fate)
	}
	if <-script.lines != "kept" {
		t.Error("the lease ended while the client's breaker was open")
	}
}
