//go:build faults

package scenarios

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/trouble"
)

// A server that numbers all its runs alike stands in for the memory.
//
// Promises: member-6.
func TestCloneOfARunningVoterWithItsMemoryIsTurnedAway(t *testing.T) {
	startWith(t, 3, trouble.SameBoot).turnAwayAClone()
}

// The others have read its founding, and their disks are slow to record it.
//
// Promises: join-2.
func TestDecidingFounderThatIsWipedAtOnceFoundsNoSecondCluster(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}})
	decider := s.Node(0)
	var slow []*fault.Disk
	for _, n := range s.Others(decider) {
		s.must(os.Mkdir(n.DataDir, 0o700))
		disk, err := fault.NewDisk(n.DataDir+".faults", n.DataDir)
		s.must(err)
		s.must(n.StartWith(nil, []string{disk.Env()}))
		s.awaitLog(n, "not in a cluster yet")
		s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "identity.*", Action: fault.Stall}}}))
		slow = append(slow, disk)
	}
	s.run(decider)
	for _, n := range s.Others(decider) {
		s.awaitLog(n, "bootstrapping a cluster")
	}
	s.must(errors.Join(decider.Wipe(), os.Remove(decider.LogPath), decider.Start()))
	s.eventually("the wiped founder waits", func() error {
		if strings.Contains(decider.Log(), "bootstrapping a cluster") {
			t.Fatal("it founded a second cluster")
		}
		return logged(decider, "has been in a cluster")
	})
	for _, disk := range slow {
		s.must(disk.Set(fault.Plan{}))
	}
	s.whole(s.Nodes()...)
}

func TestAcceptTakesADiskWhoseLogIsAMountPoint(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	n.Kill()
	log, volume := filepath.Join(n.DataDir, "replica", "log"), n.DataDir+".volume"
	s.must(errors.Join(os.Rename(log, volume), os.Mkdir(log, 0o700)))
	if output, err := exec.Command("bindfs", "--no-allow-other", volume, log).CombinedOutput(); err != nil {
		t.Skipf("cannot mount with bindfs: %v: %s", err, output)
	}
	t.Cleanup(func() {
		s.KillAll()
		s.must(exec.Command("fusermount", "-u", log).Run())
	})
	s.operate(n, "accept")
	s.run(n)
	s.expect("saved", "yes", n)
}
