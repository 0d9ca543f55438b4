//go:build faults || external

package scenarios

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: join-2.
func TestFoundingWaitsForEveryFounder(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3})
	s.run(s.Node(0), s.Node(1))
	s.serveNothing(s.Node(0), s.Node(1))
	s.run(s.Node(2))
	s.whole(s.Nodes()...)
}

// Their flags still say "new", and together they are a majority.
//
// Promises: join-2.
func TestWipedMajorityFoundsNoSecondCluster(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "yes")
	s.KillAll()
	s.must(errors.Join(s.Node(0).Wipe(), s.Node(1).Wipe(), s.StartAll()))
	s.serveNothing(s.Nodes()...)
}
