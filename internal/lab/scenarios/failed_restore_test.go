//go:build faults || external

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: restore-4.
func TestNothingStartsOnARestoreThatFailed(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	backup, cut := s.saveBackup(n), s.saveBackup(n)
	s.must(os.Truncate(cut, 5000))
	s.failToRestore(n, "truncated", cut)
	s.operate(n, "snapshot", "restore", backup, "--name", n.Name)
	s.run(n)
	s.expect("saved", "yes", n)
}

// The replica whose state is saved had lost its disk, and was waiting for a leader.
//
// Promises: restore-4.
func TestBlankFileIsNotRestored(t *testing.T) {
	s := start(t, 3)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	s.KillAll()
	s.must(n.Wipe())
	s.run(n)
	s.awaitLatestLog(n, "not in a cluster yet")
	copied := s.copyOfDisk(n)
	files, err := filepath.Glob(filepath.Join(copied, "state", "state-*.db"))
	s.must(err)
	s.failToRestore(n, "had no data", files[0], "--skip-hash-check")
}

// failToRestore expects a restore to fail for a reason, and the replica to refuse to start after it.
func (s *stage) failToRestore(n *node, reason string, args ...string) {
	s.t.Helper()
	s.must(n.Wipe())
	args = append([]string{"snapshot", "restore", "--name", n.Name, "--data-dir", n.DataDir}, args...)
	if output, err := exec.Command(clustertest.Binary(s.t), args...).CombinedOutput(); err == nil || !strings.Contains(string(output), reason) {
		s.t.Fatalf("the restore ended with %v, and said: %s", err, output)
	}
	s.run(n)
	s.awaitRefusal(n, "did not finish")
}
