//go:build external

package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Only the reverted voter runs this build. It must elect none of the old ones that lack the write, and then the one that has it.
//
// Promises: reboot-2.
func TestRevertedVoterLosesNoWriteAmongVotersOfTheLastRelease(t *testing.T) {
	m := startReleased(t, 5)
	trio, witnesses, disk := m.saveOnThree()
	m.must(disk.RollBack())
	m.restartAs(m.current, trio[0])
	m.run(trio[1:]...)
	m.serveNothing(trio...)
	m.runApart(witnesses[1], trio[0])
	m.expect("saved", "on three disks", trio[1:]...)
}

// The only voter that can win is of the last release, and needs a grant from one whose disk has no counter yet.
func TestUpgradedVotersElectOneOfTheLastRelease(t *testing.T) {
	m := startReleased(t, 3)
	leader, followers := m.roles()
	m.put(leader, "saved", "yes")
	for _, n := range followers {
		n.Kill()
	}
	if _, err := m.tryPut(leader, &pb.PutRequest{Key: []byte("only in its log")}); err == nil {
		t.Fatal("one voter of three acknowledged a write")
	}
	for _, n := range followers {
		m.restartAs(m.current, n)
	}
	m.expect("saved", "yes", m.Nodes()...)
}

// The third release leaves the counter level with the picture.
//
// Promises: reboot-2.
func TestVoterThatIsRevertedAfterARunOnTheThirdReleaseLosesNoWrite(t *testing.T) {
	m := startReleased(t, 3)
	witness, reverted, behind := m.Node(0), m.Node(1), m.Node(2)
	m.roll(m.current, reverted, behind)
	m.awaitLog(reverted, "this disk is proven")
	m.awaitLog(behind, "this disk is proven")
	m.awaitCounters(reverted, behind)
	m.put(behind, "saved", "before the picture")
	m.converged(m.Nodes()...)
	m.must(behind.Terminate(m.within(patience)))
	disk := m.stopAndSave(reverted)[0]
	m.restartAs(m.released, reverted)
	m.put(witness, "saved", "on two disks")
	m.KillAll()
	m.must(disk.RollBackVolume())
	m.restartAs(m.current, reverted)
	m.run(behind)
	m.serveNothing(reverted, behind)
	m.run(witness)
	m.expect("saved", "on two disks", m.Nodes()...)
}

// Promises: write-4.
func TestAnyThreeOfFiveKilledVotersResumeWhileTheThirdVersionIsHeld(t *testing.T) {
	m := startReleased(t, 5)
	for _, n := range m.Nodes() {
		m.must(n.Terminate(m.within(patience)))
		m.builds.Store(n.Index, m.current)
		m.startWith(n, holdThird)
		m.awaitLatestLog(n, "this disk is proven")
	}
	m.put(m.Node(0), "saved", "yes")
	trio := m.Nodes()[:3]
	m.awaitCounters(trio...)
	m.KillAll()
	for _, n := range trio {
		m.startWith(n, holdThird)
	}
	m.expect("saved", "yes", trio...)
}

// It cannot say that it has restarted, and its release elects with any majority.
func TestRevertedVoterThatStillRunsTheThirdReleaseLosesNoWrite(t *testing.T) {
	m := startReleased(t, 5)
	trio, _, disk := m.saveOnThree()
	m.must(disk.RollBack())
	m.run(trio...)
	knownbug.Fails(t, m.lossOf(trio[1], "saved", "on three disks"))
}

// awaitCounters waits for the first counters of voters that have come from the third release. One can be healthy a moment sooner.
func (m *mixed) awaitCounters(voters ...*node) {
	m.t.Helper()
	for _, n := range voters {
		m.eventually(n.Name+" keeps a counter", func() error {
			counters, _ := filepath.Glob(cluster.RuntimeDir(n.DataDir) + "/*/*.counter")
			for _, path := range counters {
				if info, err := os.Stat(path); err == nil && info.Size() > 0 {
					return nil
				}
			}
			return errors.New("there is none")
		})
	}
}
