//go:build faults

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The pause is longer than the voters hold their logs for a silent peer, and shorter than its donor waits.
func TestTransferThatGoesOnAfterALongPauseNeedsOneInstall(t *testing.T) {
	const pause = 18 * time.Second
	s := start(t, 3, shortLog...)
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
	var fault error
	if got := s.metric(behind, installs); got != 1 {
		fault = fmt.Errorf("%s installed %v snapshots, want 1", behind.Name, got)
	}
	knownbug.FailsAtTimes(t, fault)
}
