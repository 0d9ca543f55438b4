//go:build faults

package torture_test

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// Promises: write-5.
func TestPromisesHoldThroughTheClientAndTheProxy(t *testing.T) {
	t.Parallel()
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(),
		Voters: 3, Secure: true, Roaming: true, Duration: 30 * time.Second,
	})
}
