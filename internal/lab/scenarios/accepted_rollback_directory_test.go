//go:build faults || external

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// A sole voter is reverted and goes on. Its directory then gets a disk of each history.
//
// Promises: restore-3.
func TestAcceptRanksNoTwoSidesOfARollbackInOneDirectory(t *testing.T) {
	s := start(t, 1)
	n, disks := s.Node(0), map[string]string{}
	s.put(n, "saved", "at first")
	s.must(n.Terminate(s.within(patience)))
	for side, writes := range map[string]int{"long": 20, "short": 5} {
		picture, err := torture.SaveDisk(n.DataDir)
		s.must(err)
		s.run(n)
		for range writes {
			s.put(n, "saved", side)
		}
		s.must(n.Terminate(s.within(patience)))
		disks[side] = s.copyOfDisk(n)
		s.must(picture.RollBack())
	}
	s.must(n.Wipe())
	s.offer(n, disks["long"])
	s.offer(n, disks["short"])
	output, err := exec.Command(clustertest.Binary(t), "accept", "--data-dir", n.DataDir).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "may each have writes that the other lacks") {
		t.Fatalf("accept gave %v, want a refusal that names both disks: %s", err, output)
	}
	s.must(os.RemoveAll(filepath.Join(n.DataDir, "doubted")))
	s.operate(n, "accept")
	s.run(n)
	s.expect("saved", "short", n)
}
