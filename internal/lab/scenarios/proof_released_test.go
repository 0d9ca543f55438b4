//go:build external

package scenarios

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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

// The only voter that can win is of the last release.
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
