//go:build faults || external

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// The lock file is deleted as stale, or moved away with the rest by an operator who has missed that the replica runs.
//
// Promises: trouble-7.
func TestRunningReplicaHoldsItsDirectoryWithoutItsLockFile(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	backup := s.saveBackup(n)
	refused := func(args ...string) {
		t.Helper()
		output, err := exec.Command(clustertest.Binary(t), append(args, "--data-dir", n.DataDir)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), vfs.ErrLocked.Error()) {
			t.Errorf("%s ended with %v, and said: %s", args[0], err, output)
		}
	}
	lock := filepath.Join(n.DataDir, "lock")
	s.must(os.Remove(lock))
	refused("accept")
	s.put(n, "saved", "yes")
	s.expect("saved", "yes", n)

	s.must(os.RemoveAll(lock))
	s.must(os.Rename(filepath.Join(n.DataDir, "replica"), filepath.Join(t.ArtifactDir(), "moved")))
	refused("snapshot", "restore", backup)

	s.must(os.Rename(n.DataDir, n.DataDir+".old"))
	refused("snapshot", "restore", backup)
	n.Kill() // before it misses its files
}
