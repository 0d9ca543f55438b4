//go:build faults

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A machine that is reverted with its memory does not know that it has restarted.
// A server that numbers all its runs alike stands in for it.
func TestVoterRevertedWithItsMemoryCannotOutvoteASavedWrite(t *testing.T) {
	binary := clustertest.Binary(t, "-overlay=internal/lab/scenarios/testdata/oneboot/overlay.json")
	s := layOut(t, cluster.Options{Size: 5, Command: []string{binary, "serve"}})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.forgetAWrite(rolledBack, false)
}
