//go:build faults

package scenarios

import (
	"strings"
	"testing"
)

func TestPlannedSwitchWithNoLeaderIsNotInDoubt(t *testing.T) {
	s := startRegions(t, 3)
	s.region(s.east, "register", "west", "replica-4", "replica-5", "replica-6")
	for _, n := range s.east[1:] {
		n.Kill()
	}
	if output, err := s.tryRegion(s.Others(s.east[1:]...), "promote", "west", "--timeout=4s", asRoot); err == nil || strings.Contains(output, "may have taken effect") {
		t.Errorf("the command did not wait for a leader: %s", output)
	}
}
