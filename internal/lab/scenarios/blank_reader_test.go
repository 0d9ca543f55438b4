//go:build faults

package scenarios

import "testing"

// It had chosen a cluster, which was replaced before any file came.
func TestReadReplicaThatNeverHadAFileGoesByItsSeedsAgain(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.put(voter, "saved", "yes")
	voter.Kill()
	reader, err := s.AddReadReplica()
	s.must(err)
	s.awaitLog(reader, "not in a cluster yet")
	reader.Kill()
	id, err := liveDisk(reader).Identity()
	s.must(err)
	id.Cluster = 1
	s.must(liveDisk(reader).SaveIdentity(id))
	s.run(voter, reader)
	s.expect("saved", "yes", reader)
}
