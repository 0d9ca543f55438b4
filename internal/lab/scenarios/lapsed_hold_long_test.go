//go:build faults

package scenarios

import (
	"testing"
	"time"
)

// The pause is shorter than its donor waits, so the voters must hold their logs throughout.
func TestTransferThatGoesOnAfterALongPauseNeedsOneInstall(t *testing.T) {
	const pause = 18 * time.Second
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	s.beginTransfer(behind)
	behind.Pause()
	for end := time.Now().Add(pause); time.Now().Before(end); time.Sleep(time.Second / 2) {
		s.fill(leader, "meanwhile/", keptEntries, 10)
	}
	behind.Resume()
	s.Heal()
	s.converged(s.Nodes()...)
	if got := s.metric(behind, installs); got != 1 {
		t.Errorf("%s installed %v snapshots, want 1", behind.Name, got)
	}
}
