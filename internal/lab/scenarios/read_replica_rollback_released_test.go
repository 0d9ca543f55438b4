//go:build external

package scenarios

import (
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// lossOnRelease5 is what that release says while it waits for an operator.
const lossOnRelease5 = "committed writes that this cluster has lost"

// resumeOnRelease5 waits until a voter of that release refuses clients over lost writes, and accepts the loss there.
func (m *mixed) resumeOnRelease5(voter *node) {
	m.t.Helper()
	m.awaitPage(voter, "/readyz", lossOnRelease5)
	m.resume(voter)
}

// The reader waits for a word that it can read, and the voter has that once it is upgraded.
//
// Promises: fork-10.
func TestReadReplicaGivesNoWrongAnswerAfterARollbackOfAVoterOfAnEarlierRelease(t *testing.T) {
	m := startReleased(t, 1)
	m.builds.Store(1, m.current)
	r := m.rollBackUnder(m.addReader(), 0, 0)
	r.overtake()
	m.run(r.reader)
	m.resumeOnRelease5(r.voter)
	m.expect("saved", "after the rollback", r.voter)
	m.allStop(r.reader)

	m.roll(m.current, r.voter)
	m.expect("saved", "after the rollback", r.voter, r.reader)
	m.kept(r.reader, "*")
}

// Promises: fork-10.
func TestALossThatWasAcceptedOnRelease5StopsNoUpgradedVoter(t *testing.T) {
	m := startReleased(t, 1)
	late := m.addReader()
	voter, reader := m.Node(0), m.addReader()
	disk := m.picture(voter)
	m.put(voter, "saved", "before the rollback")
	m.expect("saved", "before the rollback", reader, late)
	m.converged(m.Nodes()...)
	m.must(late.Terminate(m.within(patience)))
	voter.Kill()
	m.must(disk.RollBack())
	m.startWith(voter, joinOnly)
	m.resumeOnRelease5(voter)
	m.put(voter, "saved", "after the rollback")
	m.expect("saved", "after the rollback", reader)

	m.roll(m.current, reader, voter)
	m.awaitVersion(compat.Newest, voter)
	m.restartAs(m.current, late)
	m.expect("saved", "after the rollback", late, reader, voter)
	m.kept(late, "*")
	if logged(voter, lossShown) == nil {
		t.Error("the voter refused clients over a loss that was accepted")
	}
}

// Promises: fork-10.
func TestAWaitForAnOperatorOutlastsAnUpgrade(t *testing.T) {
	m := startReleased(t, 1)
	r := m.rollBackUnder(m.addReader(), 0, 0)
	m.run(r.reader)
	m.awaitPage(r.voter, "/readyz", lossOnRelease5)
	m.must(r.reader.Terminate(m.within(patience)))
	m.restartAs(m.current, r.voter)
	m.allStop(r.voter)

	m.run(r.reader) // of release 5, which keeps its disk as long as no voter is current
	m.awaitPage(r.voter, "/readyz", r.reader.PeerURL)
	m.resume(r.voter)
	m.expect("saved", "after the rollback", r.voter)
	m.restartAs(m.current, r.reader)
	m.expect("saved", "after the rollback", r.reader)
	m.kept(r.reader, "*")
}

// Promises: fork-10.
func TestAConflictDuringAnUpgradeEndsOnceNoMemberRunsRelease5(t *testing.T) {
	m := startHeld(t, 3)
	voters, old := m.Voters(), m.Node(2)
	m.builds.Store(3, m.current)
	reader := m.addReader()
	disks := m.stopAndSave(voters...)
	m.run(voters...)
	m.awaitMetric(reader, currentRevision, float64(m.put(old, "saved", "lost")))
	m.must(reader.Terminate(m.within(patience)))
	m.KillAll()
	for _, disk := range disks {
		m.must(disk.RollBack())
	}
	m.builds.Store(old.Index, m.released)
	m.run(voters...)
	m.lead(voters[0])
	m.put(old, "saved", "after the rollback")

	m.SetLinks([]*node{reader}, []*node{old}, cluster.Link{Cut: cluster.Reset})
	m.run(reader)
	m.allStop(voters[0], voters[1], reader)
	m.serveNothing(old)
	output, err := m.tryResume(voters[0], "--timeout=1s")
	if err == nil || !strings.Contains(output, "upgrade or stop every member") {
		t.Errorf("beside release 5, swapline resume gave %v: %s", err, output)
	}
	m.awaitPage(voters[0], "/readyz", "runs release 5")
	m.expectVersion(compat.Fifth, voters[0])

	m.Heal()
	m.restartAs(m.current, old)
	m.acceptLoss(old)
	m.expect("saved", "after the rollback", append(voters, reader)...)
	m.kept(reader, "*")
}
