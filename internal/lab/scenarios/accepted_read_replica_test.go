package scenarios

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// loseMajorityBesideAReadReplica leaves the write of "late" on the read replica's disk alone, and accepts every disk.
func (s *stage) loseMajorityBesideAReadReplica() (voters []*node, reader *node) {
	s.t.Helper()
	voters = s.Nodes()[:3]
	reader = s.addOutpost()
	s.converged(s.Nodes()...)
	s.must(voters[0].Terminate(s.within(patience)))
	s.put(voters[1], "late", "yes")
	s.converged(voters[1], reader)
	s.must(reader.Terminate(s.within(patience)))
	s.wipe(voters[1:]...)
	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	return voters, reader
}

func TestAcceptKeepsAWriteThatOnlyAReadReplicaStillHas(t *testing.T) {
	s := start(t, 3)
	voters, _ := s.loseMajorityBesideAReadReplica()
	s.run(s.Nodes()...)
	s.expect("saved", "yes", voters...)
	var got string
	s.eventually("an answer", func() (err error) {
		got, err = s.tryGet(voters[0], "late", false)
		return err
	})
	var fault error
	if got != "yes" {
		fault = fmt.Errorf("the new cluster has %q for an acknowledged write that was on an accepted disk", got)
	}
	knownbug.Fails(t, fault)
}

func TestFileOfAReadReplicaThatIsAheadRestoresItsWrites(t *testing.T) {
	s := start(t, 3)
	voters, reader := s.loseMajorityBesideAReadReplica()
	files, err := filepath.Glob(filepath.Join(reader.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	for _, n := range voters {
		s.restore(n, files[0], "--skip-hash-check")
	}
	s.run(s.Nodes()...)
	s.expect("late", "yes", s.Nodes()...)
}
