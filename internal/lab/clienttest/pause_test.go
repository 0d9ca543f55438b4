//go:build external

package clienttest

import (
	"context"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The leader is not replaced, so its pause outlasts both rounds of many reads.
func TestAPauseOfTheLeaderDoesNotShutNodeOut(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 3, Flags: []string{"--election-timeout=5000"}})}
	leader, err := s.Leader(ctx)
	s.check(err)
	followers, err := s.Followers(ctx)
	s.check(err)
	s.start(s.withModules(exec.CommandContext(ctx, "node", "testdata/pause.js", followers[0].ClientURL, strconv.Itoa(leader.PID())))).await("ended: served")
}
