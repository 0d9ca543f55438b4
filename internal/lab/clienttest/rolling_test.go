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

// Each voter is told to stop as soon as the last one is ready.
func TestARollingRestartThatWaitsOnlyForReadinessDoesNotShutNodeOut(t *testing.T) {
	t.Parallel()
	voters := clustertest.Start(t, cluster.Options{Size: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: voters}
	script := s.start(s.withModules(exec.CommandContext(ctx, "node", append([]string{"testdata/rolling.js"}, s.Endpoints()...)...)))
	script.await("reading")
	for _, n := range s.Nodes() {
		s.check(n.Terminate(ctx))
		time.Sleep(300 * time.Millisecond) // for three calls to find it down
		s.check(n.Start())
		s.check(cluster.Poll(ctx, func() error { _, err := n.Get(ctx, "/readyz"); return err }))
	}
	_, err := fmt.Fprintln(script.input)
	s.check(err)
	script.await("shut out:")
	if count := <-script.lines; count != "0" {
		t.Errorf("%s reads found the circuit breaker of every endpoint open", count)
	}
}
