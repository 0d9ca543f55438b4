//go:build faults

package scenarios

import (
	"os"
	"os/exec"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// Promises: restore-4.
func TestNothingStartsOnAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"open.mkdir", "install.rename", "restore.rename"} {
		t.Run(step, func(t *testing.T) {
			s := start(t, 1)
			n := s.Node(0)
			s.put(n, "saved", "yes")
			backup := s.saveBackup(n)
			s.must(n.Wipe())
			disk, err := fault.NewDisk(t.TempDir(), n.DataDir)
			s.must(err)
			s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: step, Action: fault.Die}}}))
			restore := exec.Command(clustertest.Binary(t, "-tags=crashpoints"), "snapshot", "restore", backup, "--data-dir", n.DataDir)
			if restore.Env = append(os.Environ(), disk.Env()); restore.Run() == nil {
				t.Fatal("the restore finished")
			}
			s.run(n)
			s.awaitRefusal(n, "did not finish")
			s.operate(n, "snapshot", "restore", backup, "--name", n.Name)
			s.run(n)
			s.expect("saved", "yes", n)
		})
	}
}
