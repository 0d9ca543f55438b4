//go:build faults

package scenarios

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestAForcedPromotionInAForkNamesAWayOutThatWorks(t *testing.T) {
	s := start(t, 1)
	voter, standby := s.Node(0), s.addOutpost()
	earlier := s.picture(voter)
	s.followAndStop(voter, standby, "before the revert")
	voter.Kill()
	s.must(earlier.RollBack())
	s.run(voter)
	s.put(voter, "saved", "after the revert")
	s.run(standby)
	s.allStop(voter, standby)
	s.wipe(voter)

	promote := []string{"region", "promote", "west", "--force", "--endpoints", standby.ClientURL}
	output, err := exec.CommandContext(s.within(patience), clustertest.Binary(t), promote...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "restore from a standby replica's file") {
		t.Fatalf("the promotion ends with %v: %s", err, output)
	}

	s.must(standby.Terminate(s.within(patience)))
	s.operate(standby, "accept")
	files, err := filepath.Glob(filepath.Join(standby.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	s.restore(voter, files[0], "--skip-hash-check")
	s.run(voter, standby)
	s.expect("saved", "before the revert", voter, standby)
}
