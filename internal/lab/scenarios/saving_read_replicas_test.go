//go:build faults || external

package scenarios

import (
	"os"
	"path/filepath"
	"testing"
)

func TestReadReplicasDiskCanBeSaved(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.put(voter, "saved", "1")
	s.expectApplied("saved", "1", reader)
	s.must(reader.Terminate(s.within(patience)))

	copied := t.TempDir()
	s.must(os.CopyFS(copied, os.DirFS(reader.DataDir)))
	s.operate(&node{Name: "the copy", DataDir: copied}, "accept")
	files, err := filepath.Glob(filepath.Join(copied, "replica", "state", "state-*.db"))
	s.must(err)
	s.restore(voter, files[0], "--skip-hash-check")
	s.run(voter)
	s.expect("saved", "1", voter)
	s.operate(reader, "accept") // which leaves it a read replica
	s.run(reader)
	s.expect("saved", "1", reader)
}
