//go:build faults || external

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestManualsCopyOfALinkedDirectoryLeavesTheVoterAlone(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/operate/backup.md")
	if err != nil {
		t.Fatal(err)
	}
	steps := string(regexp.MustCompile(`(?m)^.*cp -a.*\nswapline accept .*$`).Find(manual))
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	n.Kill()
	work := t.TempDir()
	s.must(os.Symlink(n.DataDir, filepath.Join(work, "link")))
	shell := exec.Command("sh", "-ec", strings.NewReplacer("/var/lib/swapline", "link", "swapline accept", `"$0" accept`).Replace(steps), clustertest.Binary(t))
	shell.Dir = work
	if output, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(output), "at revision 2") {
		t.Fatalf("the manual's steps ended with %v, and said: %s", err, output)
	}
	id, err := liveDisk(n).Identity()
	s.must(err)
	if id.Seed != nil {
		t.Error("the voter's own disk was accepted")
	}
}
