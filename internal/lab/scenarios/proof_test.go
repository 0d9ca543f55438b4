//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (s *stage) tryResume(n *node, flags ...string) (string, error) {
	arguments := append([]string{"resume", "--data-dir", n.DataDir}, flags...)
	output, err := exec.CommandContext(s.t.Context(), clustertest.Binary(s.t), arguments...).CombinedOutput()
	return string(output), err
}

// resume tells a bare majority, which waits for another voter, to go on.
func (s *stage) resume(n *node) {
	s.t.Helper()
	if output, err := s.tryResume(n, fmt.Sprint("--timeout=", patience)); err != nil {
		s.t.Fatalf("swapline resume: %v: %s", err, output)
	}
}

// awaitPage waits until a node's page has this text, whatever its HTTP status.
func (s *stage) awaitPage(n *node, path, text string) {
	s.t.Helper()
	s.eventually(path+" says "+text, func() error {
		if page, err := n.Get(s.t.Context(), path); !strings.Contains(string(page), text) {
			return errors.Join(err, fmt.Errorf("it says %s", page))
		}
		return nil
	})
}

// reboot kills every node and empties its runtime directory.
func (s *stage) reboot() {
	s.KillAll()
	for _, n := range s.Nodes() {
		n.LoseCounter()
	}
}

// Promises: reboot-2.
func TestRevertThatNoReachablePeerSawLosesNoWrite(t *testing.T) {
	s := start(t, 5)
	trio, witnesses, disk := s.saveOnThree()
	s.must(disk.RollBack())
	s.run(trio...)
	s.serveNothing(trio...)
	for _, n := range trio {
		s.awaitLog(n, "swapline resume --data-dir")
		s.awaitPage(n, "/readyz", fmt.Sprintf("the disks of [%q] were not rolled back", trio[0].Name))
		s.awaitPage(n, "/status", "swapline resume --data-dir")
	}
	s.run(witnesses[1])
	s.expect("saved", "on three disks", trio...)
}

// Promises: reboot-1.
func TestCounterExposesARevertedVolume(t *testing.T) {
	s := start(t, 5)
	trio, witnesses, disk := s.saveOnThree()
	s.must(disk.RollBackVolume())
	s.run(trio...)
	s.awaitLog(trio[0], "the disk was rolled back")
	if output, err := s.tryResume(trio[1], "--timeout=1s"); err == nil || !strings.Contains(output, "nothing has changed") {
		t.Fatalf("swapline resume without a majority: %v: %s", err, output)
	}
	s.serveNothing(trio...)
	s.run(witnesses[1])
	s.expect("saved", "on three disks", trio...)
}

// Promises: reboot-1.
func TestCounterKeepsARevertedSoleVoterFromServing(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	disk := s.picture(n)
	s.put(n, "saved", "after the picture")
	n.LoseCounter()
	s.run(n) // with no counter, it starts and makes one
	s.expect("saved", "after the picture", n)
	n.Kill()
	s.must(disk.RollBackVolume())
	s.run(n)
	s.awaitRefusal(n, "swapline accept")
}

// Promises: reboot-1.
func TestSoleVoterThatWasRevertedOnPurposeGoesOnOnceAccepted(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "before the picture")
	disk := s.picture(n)
	s.put(n, "saved", "by mistake")
	n.Kill()
	s.must(disk.RollBackVolume())
	s.run(n)
	s.awaitRefusal(n, "swapline accept")
	s.operate(n, "accept")
	s.run(n)
	s.expect("saved", "before the picture", n)
}

func TestCheckRefusesACounterDirectoryThatAStartWould(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for counters, want := range map[string]string{dir: "on the data's volume", filepath.Join(dir, "mistyped"): "no such file"} {
		output, err := exec.Command(clustertest.Binary(t), "serve", "--check", "--data-dir", filepath.Join(dir, "data"), "--counter-dir", counters).CombinedOutput()
		if entries, _ := os.ReadDir(dir); err == nil || !strings.Contains(string(output), want) || len(entries) > 0 {
			t.Errorf("the check of %s ended with %v, left %v, and said: %s", counters, err, entries, output)
		}
	}
}

// The old leader was paused, and so is still in its term when a voter that has forgotten its successor meets it.
//
// Promises: reboot-2.
func TestRevertedVoterDoesNotHelpALeaderThatItHasReplaced(t *testing.T) {
	s := start(t, 3, "--election-timeout=2000")
	old, followers := s.roles()
	reverted, witness := followers[0], followers[1]
	s.put(old, "saved", "before")
	disk := s.picture(reverted)
	old.Pause()
	s.Partition(cluster.Reset, old)
	s.put(witness, "saved", "under the next leader")
	reverted.Kill()
	witness.Kill()
	s.must(disk.RollBack())
	s.Heal()
	s.run(reverted)
	s.status(reverted)
	old.Resume()
	s.serveNothing(old, reverted)
	s.run(witness)
	s.expect("saved", "under the next leader", s.Nodes()...)
}

// awaitCounters waits until each node is proven, and would be after a restart too.
func (s *stage) awaitCounters(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.eventually(n.Name+" keeps a counter", func() error {
			kept, err := filepath.Glob(cluster.RuntimeDir(n.DataDir) + "/*/*.counter")
			if len(kept) == 0 {
				return errors.Join(err, os.ErrNotExist)
			}
			return nil
		})
	}
}

// Promises: write-4.
func TestAllFiveResumeAloneAfterARebootAndThenAnyThree(t *testing.T) {
	s := start(t, 5)
	s.put(s.Node(0), "saved", "before the reboot")
	s.reboot()
	s.run(s.Nodes()...)
	s.expect("saved", "before the reboot", s.Nodes()...)
	s.awaitCounters(s.Nodes()...)
	s.KillAll()
	three := s.Nodes()[2:]
	s.run(three...)
	s.expect("saved", "before the reboot", three...)
}

// Promises: reboot-3, reboot-4.
func TestFourOfFiveWaitAfterARebootUntilAnOperatorResumes(t *testing.T) {
	s := start(t, 5)
	s.put(s.Node(0), "saved", "before the reboot")
	s.reboot()
	four := s.Nodes()[:4]
	s.run(four...)
	s.awaitPage(four[0], "/readyz", fmt.Sprintf("waits for the voters [%q]", s.Node(4).Name))
	s.resume(four[0])
	s.expect("saved", "before the reboot", four...)
	s.awaitCounters(four...)
	s.KillAll()
	s.run(four[1:]...)
	s.expect("saved", "before the reboot", four[1:]...)
}

// Promises: reboot-3.
func TestRebootedVoterIsProvenByCatchingUp(t *testing.T) {
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	for _, writes := range []int{0, 4 * keptEntries} {
		followers[0].LoseCounter()
		s.fill(leader, "missed/", writes, 10)
		s.run(followers[0])
		s.whole(followers[0])
		slices.Reverse(followers)
	}
	for _, n := range followers {
		s.awaitLog(n, "this disk is proven")
	}
	leader.Kill()
	s.put(followers[0], "saved", "by the two that rebooted")
}

// The command is given to the voter that cannot win, and holds for that one wait.
//
// Promises: reboot-4.
func TestResumeLetsABareMajorityGoOnOnce(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	behind, ahead := followers[0], followers[1]
	behind.Kill()
	s.put(leader, "saved", "on two disks")
	s.reboot()
	s.run(behind, ahead)
	s.resume(behind)
	s.expect("saved", "on two disks", behind, ahead)

	ahead.LoseCounter()
	s.run(ahead)
	s.awaitPage(behind, "/readyz", "swapline resume")
	s.serveNothing(behind, ahead)
}

// Promises: reboot-4.
func TestTimedWaitEndsByItself(t *testing.T) {
	s := start(t, 3, "--unproven-wait=2s")
	s.put(s.Node(0), "saved", "before the reboot")
	s.reboot()
	two := s.Nodes()[:2]
	began := time.Now()
	s.run(two...)
	s.expect("saved", "before the reboot", two...)
	if waited := time.Since(began); waited < 2*time.Second {
		t.Errorf("they waited for only %v", waited)
	}
}

// Promises: reboot-3, reboot-4.
func TestVoterThatIsBackWithoutItsDiskRejoinsOnceAnOperatorResumes(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "before the reboot")
	s.reboot()
	s.must(s.Node(0).Wipe())
	s.run(s.Nodes()...)
	s.awaitPage(s.Node(1), "/readyz", "an empty disk does not count")
	s.resume(s.Node(1))
	s.expect("saved", "before the reboot", s.Nodes()...)
	s.whole(s.Node(0))
}
