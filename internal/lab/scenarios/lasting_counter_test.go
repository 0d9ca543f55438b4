//go:build faults || external

package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// secondDevice returns a directory on another file system than the tests' data.
func secondDevice(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "device")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	var here, there syscall.Stat_t
	if syscall.Stat(os.TempDir(), &here) != nil || syscall.Stat(dir, &there) != nil || here.Dev == there.Dev {
		t.Skip("the data is in /dev/shm too")
	}
	return dir
}

// startWithRootDisks runs voters with no flags, whose data is on volumes of its own. It returns each one's root disk.
func startWithRootDisks(t *testing.T, size int) (_ *stage, rootDisks []string) {
	for range size {
		rootDisks = append(rootDisks, secondDevice(t))
	}
	s := layOut(t, cluster.Options{Size: size, NodeEnv: func(i int) []string {
		return []string{"STATE_DIRECTORY=" + rootDisks[i]}
	}})
	s.run(s.Nodes()...)
	return s, rootDisks
}

// Promises: reboot-1.
func TestNobodyServesOnceEveryDataVolumeIsRevertedInAReboot(t *testing.T) {
	s, _ := startWithRootDisks(t, 3)
	s.put(s.Node(0), "saved", "before the snapshots")
	disks := s.stopAndSave(s.Nodes()...)
	s.run(s.Nodes()...)
	s.put(s.Node(0), "saved", "after them")
	s.awaitApplied(s.Nodes()...) // a voter that took no part in that write would have nothing to lose
	s.awaitCounters(s.Nodes()...)
	for _, n := range s.Nodes() {
		s.must(n.Terminate(s.within(patience)))
	}
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(s.Nodes()...)
	for _, n := range s.Nodes() {
		s.awaitLog(n, "the disk was rolled back")
	}
}

func TestVolumeThatIsNotMountedAfterARebootFoundsNoEmptyStore(t *testing.T) {
	s, rootDisks := startWithRootDisks(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	s.reboot()
	mountPoint, volume := filepath.Join(rootDisks[0], "data"), n.DataDir+".volume"
	s.must(os.Mkdir(mountPoint, 0o700))
	s.must(os.Rename(n.DataDir, volume))
	s.must(os.Symlink(mountPoint, n.DataDir))
	s.run(n)
	s.awaitPage(n, "/readyz", "was on another volume")

	s.must(n.Wipe())
	s.must(os.Rename(volume, n.DataDir))
	s.run(n)
	s.expect("saved", "yes", n)
}

// A snapshot of both of a pod's volumes is restored, and the new pod runs on the same machine.
//
// Promises: reboot-2.
func TestCounterVolumeThatIsRestoredWithTheDataProvesNothing(t *testing.T) {
	counters := []string{secondDevice(t), secondDevice(t), secondDevice(t)}
	s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string {
		return []string{fmt.Sprint("--counter-dir=", counters[i])}
	}})
	s.run(s.Nodes()...)
	holder, reverted, behind := s.Node(0), s.Node(1), s.Node(2)
	s.put(holder, "saved", "before")
	s.converged(s.Nodes()...)
	disk := s.stopAndSave(reverted, behind)[0]
	counter, err := torture.SaveDisk(counters[1])
	s.must(err)
	s.run(reverted)
	s.put(holder, "saved", "on two disks")
	s.KillAll()
	s.must(disk.RollBack())
	s.must(counter.RollBackVolume())
	s.run(reverted, behind)
	s.serveNothing(reverted, behind)
	s.run(holder)
	s.resumeIfAsked(holder)
	s.expect("saved", "on two disks", s.Nodes()...)
}
