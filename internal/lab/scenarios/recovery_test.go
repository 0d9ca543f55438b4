//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// copyOfDisk kills a node, and returns a copy of its live disk.
func (s *stage) copyOfDisk(n *node) (path string) {
	s.t.Helper()
	n.Kill()
	path = filepath.Join(s.t.TempDir(), "replica")
	s.must(os.CopyFS(path, os.DirFS(filepath.Join(n.DataDir, "replica"))))
	return path
}

// offer starts a sole voter on a copied disk, which it sets aside.
func (s *stage) offer(n *node, disk string) {
	s.t.Helper()
	live := filepath.Join(n.DataDir, "replica")
	s.must(errors.Join(os.RemoveAll(live), os.CopyFS(live, os.DirFS(disk))))
	s.run(n)
	s.awaitRefusal(n, "swapline accept")
}

// Promises: restore-3.
func TestAcceptTakesTheNewestDiskOfADirectory(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"old new", "new old", "old new old"} {
		t.Run(order, func(t *testing.T) {
			s := start(t, 1)
			n, disks := s.Node(0), map[string]string{}
			for _, age := range []string{"old", "new"} {
				s.put(n, "saved", age)
				disks[age] = s.copyOfDisk(n)
				s.run(n)
			}
			s.must(n.Wipe())
			for age := range strings.FieldsSeq(order) {
				s.offer(n, disks[age])
			}
			s.operate(n, "accept")
			s.run(n)
			s.expect("saved", "new", n)
		})
	}
}

func TestAcceptRanksNoTwoClustersInOneDirectory(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	first := s.copyOfDisk(n)
	s.must(n.Wipe())
	s.run(n)
	s.put(n, "saved", "yes")
	second := s.copyOfDisk(n)
	s.must(n.Wipe())
	s.offer(n, first)
	s.offer(n, second)
	output, err := exec.Command(clustertest.Binary(t), "accept", "--data-dir", n.DataDir).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "doubted-again") {
		t.Fatalf("accept gave %v, want a refusal that names both disks: %s", err, output)
	}
	s.must(os.RemoveAll(filepath.Join(n.DataDir, "doubted")))
	s.operate(n, "accept")
	s.run(n)
	s.expect("saved", "yes", n)
}

func TestAcceptLeavesAnOutvotedDiskAside(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "wrongly")
	s.offer(n, s.copyOfDisk(n))
	doubted := datadir.Disk(filepath.Join(n.DataDir, "doubted"))
	id, err := doubted.Identity()
	s.must(err)
	id.Keep = true
	s.must(doubted.SaveIdentity(id))
	if output := s.operate(n, "accept"); !strings.Contains(output, "as empty") || !doubted.Exists() {
		t.Errorf("accept used the outvoted disk: %s", output)
	}
}

// Both clusters have the same terms and indexes, so the one's log seems to follow the other's file.
func TestAcceptAppliesNoLogOfAnotherCluster(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "ours")
	s.must(n.Terminate(s.within(patience)))
	ours := s.copyOfDisk(n)
	s.must(n.Wipe())
	s.run(n)
	for range 5 {
		s.put(n, "saved", "theirs")
	}
	n.Kill()
	file := filepath.Join(n.DataDir, "replica", "state")
	s.must(errors.Join(os.RemoveAll(file), os.CopyFS(file, os.DirFS(filepath.Join(ours, "state")))))
	s.operate(n, "accept")
	s.run(n)
	s.expect("saved", "ours", n)
	s.kept(n, "*/*.log")
}

// The first voter's settings are from when it was alone, and it misses the last write.
//
// Promises: restore-3.
func TestAcceptedVoterFoundsNothingWithoutItsAcceptedFellows(t *testing.T) {
	s := start(t, 3)
	stale, others := s.Node(0), s.Nodes()[1:]
	stale.Kill()
	s.put(others[0], "saved", "yes")
	s.KillAll()
	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	s.run(others...)
	for _, n := range others {
		s.awaitLatestLog(n, "has not answered")
	}
	s.must(stale.StartWith([]string{joinOnly, foundersFlag(stale)}, nil))
	s.awaitLogAndNoAnswer(stale, "was accepted too")
	s.runWith(joinOnly, stale)
	s.expect("saved", "yes", s.Nodes()...)
}

// The manual's way to save a replica that has no leader.
func TestAcceptedCopyRestoresWithTheWritesOfItsLog(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	followers[0].Kill() // or the write could commit on the followers' disks alone
	s.put(leader, "saved", "yes")
	s.KillAll()
	saved := t.TempDir()
	s.must(os.CopyFS(saved, os.DirFS(leader.DataDir)))
	s.operate(&node{Name: "the copy", DataDir: saved}, "accept")
	files, err := filepath.Glob(filepath.Join(saved, "replica", "state", "state-*.db"))
	s.must(err)
	s.restore(leader, files[0], "--skip-hash-check")
	s.runWith(foundersFlag(leader), leader)
	s.expect("saved", "yes", leader)
}

// One disk missed a write, and is then given the first entry of a leader that nobody followed.
//
// Promises: restore-3.
func TestAcceptedDisksWhoseLogsForkedFoundNothing(t *testing.T) {
	s := start(t, 3)
	pair, forked := s.Nodes()[:2], s.Node(1)
	s.lead(s.Node(0))
	forked.Kill()
	s.put(s.Node(0), "saved", "yes")
	s.KillAll()
	log, err := raftlog.Open(raftlog.Options{
		Dir: filepath.Join(forked.DataDir, "replica", "log"), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	s.must(err)
	last, _ := log.LastIndex()
	log.Append([]*raftpb.Entry{{Index: new(last + 1), Term: new(log.HardState().GetTerm() + 100)}}, nil)
	s.must(errors.Join(log.Sync(), log.Close()))
	for _, n := range pair {
		s.operate(n, "accept")
		s.operate(n, "accept", "--give-up", s.Node(2).Name) // which finds no log, and must remember what it had
	}
	s.runWith(foundersFlag(pair...), pair...)
	s.awaitLogAndNoAnswer(s.Node(0), "may each have writes that the other lacks")

	s.must(forked.Wipe())
	s.operate(forked, "accept")
	s.runWith(foundersFlag(pair...), forked)
	s.expect("saved", "yes", pair...)
}

// awaitLogAndNoAnswer waits for a node to give its reason for founding nothing.
func (s *stage) awaitLogAndNoAnswer(n *node, reason string) {
	s.t.Helper()
	s.eventually(n.Name+" says why it founds nothing", func() error {
		if value, err := s.tryGet(n, "saved", false); err == nil {
			s.t.Fatalf("%s is in a cluster, where the saved key is %q", n.Name, value)
		}
		if !strings.Contains(n.Log(), reason) {
			return fmt.Errorf("no line has %q", reason)
		}
		return nil
	})
}
