//go:build crashpoints

package crashtest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

func TestDrainIsNotSafeBesideADiskThatHungWhileNothingWasWritten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.serve()
	r.stopLoad()
	r.converge()
	leader := r.leader()
	followers := r.Others(leader)
	r.victim = followers[0]
	r.set(hangs["log"])
	defer r.setAll(fault.Plan{})
	output, err := exec.CommandContext(t.Context(), binary(t), "drain", followers[1].ClientURL, "--over=0s", "--timeout=6s").CombinedOutput()
	if err == nil || !strings.Contains(string(output), r.victim.Name) {
		t.Errorf("the drain ended with %v: %s", err, output)
	}
}
