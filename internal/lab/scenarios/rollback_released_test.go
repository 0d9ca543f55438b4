//go:build external

package scenarios

import (
	"os/exec"
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

// Release 5 lists no cluster that it replaces, so an upgraded read replica keeps its disk and waits for an operator.
func TestReadReplicaAnswersNothingAfterARestoreOnRelease5UntilItIsEmptied(t *testing.T) {
	m := startReleased(t, 1)
	voter, reader := m.Node(0), m.addReader()
	m.put(voter, "saved", "in the backup")
	backup := m.saveBackup(voter)
	m.roll(m.current, reader, voter)
	m.awaitMetric(reader, clusterVersion, float64(compat.Newest))

	m.must(voter.Wipe())
	if output, err := exec.Command(m.released, "snapshot", "restore", backup, "--name", voter.Name, "--data-dir", voter.DataDir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	m.roll(m.released, voter)
	m.serveNothing(reader)

	m.must(reader.Wipe())
	m.roll(m.released, reader)
	m.expect("saved", "in the backup", reader)
}
