package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestReadReplicasDiskCanBeSaved(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.put(voter, "saved", "1")
	s.expect("saved", "1", reader)
	s.must(reader.Terminate(s.within(patience)))

	copied := t.TempDir()
	s.must(os.CopyFS(copied, os.DirFS(reader.DataDir)))
	if output, err := exec.Command(clustertest.Binary(t), "accept", "--data-dir", copied).CombinedOutput(); err != nil {
		knownbug.Fails(t, fmt.Errorf("%w: %s", err, output))
		return
	}
	files, err := filepath.Glob(filepath.Join(copied, "replica", "state", "state-*.db"))
	s.must(err)
	s.restore(voter, files[0], "--skip-hash-check")
	s.run(voter)
	s.expect("saved", "1", voter)
	knownbug.Fails(t, nil)
}
