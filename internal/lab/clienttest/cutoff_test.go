//go:build external

package clienttest

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestNodeReadsMoveOnFromAnEndpointThatIsCutOff(t *testing.T) {
	t.Parallel()
	voters := clustertest.Start(t, cluster.Options{Size: 3, Proxy: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: voters}
	leader, err := s.Leader(ctx)
	s.check(err)
	followers, err := s.Followers(ctx)
	s.check(err)
	script := s.start(s.withModules(exec.CommandContext(ctx, "node", "testdata/cutoff.js", leader.ClientURL, followers[0].ClientURL, followers[1].ClientURL)))
	script.await("reading")
	s.SetLinks(followers[:1], s.Nodes(), cluster.Link{Cut: cluster.BlackHole})
	script.await("failed reads:")
	if failures := <-script.lines; failures != "{}" {
		t.Errorf("reads failed: %s", failures)
	}
}
