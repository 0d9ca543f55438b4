//go:build faults

package scenarios

import (
	"os"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The steps are those of "A voter started on a copy of another's volume" in docs/operate/runbooks/lost-majority.md.
// `swapline resume` would go on from the copy and the third voter, which both lack the write.
//
// Promises: restore-3.
func TestAcceptKeepsTheWritesOfADiskThatGaveWayToItsCopy(t *testing.T) {
	s := start(t, 3)
	original, others := s.roles()
	mistaken, third := others[0], others[1]
	s.put(original, "saved", "yes")
	s.converged(s.Nodes()...)
	s.Partition(cluster.Reset, third)
	image := s.t.TempDir()
	original.Pause()
	s.must(os.CopyFS(image, os.DirFS(original.DataDir)))
	original.Resume()
	s.put(original, "late", "yes")

	s.wipe(mistaken)
	s.Partition(cluster.Reset, original)
	s.SetLinks([]*node{third}, []*node{mistaken}, cluster.Link{})
	s.SetLinks([]*node{mistaken}, []*node{third}, cluster.Link{})
	s.cloneImage(image, mistaken)
	s.run(mistaken)
	s.awaitLog(third, "swapline resume --data-dir")
	s.Heal()
	s.eventually("one of the two gives way", func() error {
		return hasLine(original.Log()+mistaken.Log(), "quarantining it")
	})

	for _, n := range s.Voters() {
		s.must(n.Terminate(s.within(patience)))
	}
	s.wipe(mistaken)
	for _, n := range s.Voters() {
		s.operate(n, "accept")
	}
	s.run(s.Voters()...)
	s.expect("late", "yes", s.Voters()...)
}
