//go:build external

package scenarios

import (
	"os/exec"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestReadReplicaFollowsARestoreToTheFirstRelease(t *testing.T) {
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
	knownbug.Fails(t, cluster.Poll(m.within(4*longEnough), func() error {
		_, err := m.tryGet(reader, "saved", false)
		return err
	}))
}
