//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const joinOnly = "--initial-cluster-state=existing"

// operate runs a subcommand on a stopped node's data directory, and returns what it printed.
func (s *stage) operate(n *node, args ...string) string {
	s.t.Helper()
	output, err := exec.Command(clustertest.Binary(s.t), append(args, "--data-dir", n.DataDir)...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s on %s: %v: %s", args[0], n.Name, err, output)
	}
	return string(output)
}

func (s *stage) saveBackup(n *node) (path string) {
	s.t.Helper()
	path = filepath.Join(s.t.TempDir(), "backup.db")
	s.eventually("a backup", func() error { return n.SaveBackup(s.t.Context(), path) })
	return path
}

func (s *stage) restore(n *node, backup string, flags ...string) {
	s.t.Helper()
	s.must(n.Wipe())
	s.operate(n, append([]string{"snapshot", "restore", backup, "--name", n.Name}, flags...)...)
}

// foundersFlag lists these nodes as the founders.
func foundersFlag(nodes ...*node) string {
	var entries []string
	for _, n := range nodes {
		entries = append(entries, n.Name+"="+n.PeerURL)
	}
	return "--initial-cluster=" + strings.Join(entries, ",")
}

func (s *stage) runWith(flag string, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Kill()
		s.must(n.StartWith([]string{flag}, nil))
	}
}

// awaitRefusal waits until a node has exited by itself, with a message that has this text.
func (s *stage) awaitRefusal(n *node, text string) {
	s.t.Helper()
	s.eventually(n.Name+" exits", func() error {
		if n.Crashed() == nil {
			return errors.New("it is running")
		}
		return nil
	})
	if last := n.LogTail(1); !strings.Contains(last, text) {
		s.t.Fatalf("%s exited with %q, want %q", n.Name, last, text)
	}
}

// kept returns the paths that match a pattern in what a node keeps for its operator.
func (s *stage) kept(n *node, pattern string) (paths []string) {
	s.t.Helper()
	s.eventually(n.Name+" keeps "+pattern, func() error {
		if paths, _ = filepath.Glob(filepath.Join(n.DataDir, "kept", pattern)); len(paths) == 0 {
			return errors.New("there is no such file")
		}
		return nil
	})
	return paths
}

// tryToGrow asks for one more voter. It starts that, unless the cluster names the settings that forbid it.
func (s *stage) tryToGrow(added *node) (refusal error) {
	s.t.Helper()
	s.eventually("an answer to MemberAdd", func() error {
		_, refusal = pb.NewClusterClient(s.Node(0).Conn()).MemberAdd(s.within(patience), &pb.MemberAddRequest{PeerURLs: []string{added.PeerURL}})
		if refusal != nil && strings.Contains(refusal.Error(), "--initial-cluster-state existing") {
			return nil
		}
		return refusal
	})
	if refusal == nil {
		s.run(added)
		s.whole(added)
	}
	return refusal
}

func (s *stage) nextNode() *node {
	s.t.Helper()
	n, err := s.AddMember()
	s.must(err)
	return n
}

// Their settings name only each other, so nothing but the survivors' calls can tell them of the cluster.
//
// Promises: join-2.
func TestWipedFoundersRejoinTheVotersThatTheyAdded(t *testing.T) {
	s := start(t, 2)
	founders := s.Nodes()
	s.put(s.Node(0), "saved", "yes")
	s.runWith(joinOnly, founders...)
	for range 3 {
		s.must(s.tryToGrow(s.nextNode()))
	}
	s.must(errors.Join(founders[0].Wipe(), founders[1].Wipe()))
	s.run(founders...)
	s.expect("saved", "yes", founders...)
	s.whole(founders...)
}

// Promises: restore-6.
func TestGrowthIsRefusedOnlyWhereFoundersWouldLoseTheMajority(t *testing.T) {
	s := start(t, 2)
	third := s.nextNode()
	s.must(s.tryToGrow(third))
	s.lead(third) // whose own settings found nothing
	fourth := s.nextNode()
	if s.tryToGrow(fourth) == nil {
		t.Fatal("two founders became half of the voters")
	}
	s.runWith(joinOnly, s.Node(1)) // the other cannot found without it
	s.whole(s.Node(1))
	s.must(s.tryToGrow(fourth))
	s.must(s.Node(0).Restart())
	s.whole(s.Node(0))

	s.must(s.Node(1).Restart())
	s.awaitRefusal(s.Node(1), "--initial-cluster-state existing")
}

func TestLoneFounderMayAddALearnerButNotPromoteIt(t *testing.T) {
	s := start(t, 1)
	members, learner := pb.NewClusterClient(s.Node(0).Conn()), s.nextNode()
	added, err := members.MemberAdd(s.within(patience), &pb.MemberAddRequest{PeerURLs: []string{learner.PeerURL}, IsLearner: true})
	s.must(err)
	s.run(learner)
	s.converged(s.Nodes()...)
	_, err = members.MemberPromote(s.within(patience), &pb.MemberPromoteRequest{ID: added.Member.ID})
	if err == nil || !strings.Contains(err.Error(), "--initial-cluster-state existing") {
		t.Errorf("MemberPromote gave %v, want a refusal that names the fix", err)
	}
}

// etcd needs the list of voters only for the restore.
//
// Promises: restore-6.
func TestRestoredVoterWithALoneFoundersSettingsIsRefused(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "yes")
	backup := s.saveBackup(s.Node(0))
	for _, n := range s.Nodes() {
		s.restore(n, backup, foundersFlag(s.Nodes()...))
	}
	alone := s.Node(0)
	s.runWith("--initial-cluster=", alone)
	s.awaitRefusal(alone, "second cluster")

	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.runWith("--initial-cluster=", alone)
	s.awaitRefusal(alone, "second cluster")

	s.must(alone.Wipe())
	s.runWith("--initial-cluster=", alone)
	s.expect("saved", "yes", alone)
}

// Promises: restore-7.
func TestFoundersThatWereRestoredDifferentlyFoundNothing(t *testing.T) {
	t.Parallel()
	for name, odd := range map[string]struct {
		later  bool
		flags  []string
		reason string
	}{
		"a later backup": {true, []string{"--keep-revision"}, "from one backup"},
		"a bump":         {false, []string{"--bump-revision=1000", "--mark-compacted"}, "--keep-revision"},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			s.put(s.Node(0), "saved", "yes")
			backup := s.saveBackup(s.Node(0))
			s.put(s.Node(0), "saved", "by mistake")
			backups := map[bool]string{false: backup, true: s.saveBackup(s.Node(0))}
			s.restore(s.Node(0), backup, "--keep-revision")
			s.restore(s.Node(1), backup, "--keep-revision")
			s.restore(s.Node(2), backups[odd.later], odd.flags...)
			s.must(s.StartAll())
			for _, n := range s.Nodes() {
				s.awaitLog(n, odd.reason)
			}

			s.restore(s.Node(2), backup, "--keep-revision")
			s.run(s.Node(2))
			s.expect("saved", "yes", s.Nodes()...)
		})
	}
}

// The returning disk has the higher term, which says nothing about another cluster.
//
// Promises: restore-7.
func TestDisksOfTwoClustersAreNeverRanked(t *testing.T) {
	s := start(t, 3)
	pair, away := s.Nodes()[:2], s.Node(2)
	backup := s.saveBackup(away)
	for _, n := range append(s.Nodes(), s.Nodes()...) {
		s.lead(n)
	}
	s.put(away, "saved", "old")
	oldCluster := s.status(away).Header.ClusterId
	s.KillAll()
	for _, n := range pair {
		s.restore(n, backup)
	}
	s.runWith(foundersFlag(pair...), pair...)
	s.put(pair[0], "saved", "new")
	newCluster := s.status(pair[0]).Header.ClusterId

	// The advice is right while nobody answers, so this run alone counts, and it waits long for answers.
	s.must(os.Remove(away.LogPath))
	s.startWith(away, "--election-timeout=40000")
	s.awaitLog(away, "If that cluster has replaced this one")
	if strings.Contains(away.Log(), "swapline accept") {
		t.Error("the disk of the old cluster advises accepting")
	}
	s.KillAll()
	for _, n := range s.Nodes() {
		s.operate(n, "accept")
	}
	s.must(s.StartAll())
	for _, n := range s.Nodes() {
		s.awaitLog(n, fmt.Sprintf("cluster %x at revision", oldCluster))
		s.awaitLog(n, fmt.Sprintf("cluster %x at revision", newCluster))
	}

	s.must(away.Wipe())
	s.operate(away, "accept")
	s.run(away)
	s.expect("saved", "new", s.Nodes()...)
}

// The others were restored from before its last write.
//
// Promises: disk-13.
func TestDiskIsKeptWhenItsReplicaJoinsAnotherCluster(t *testing.T) {
	s := start(t, 3)
	last := s.Node(2)
	backup := s.saveBackup(last)
	s.put(last, "saved", "after the backup")
	s.KillAll()
	for _, n := range s.Nodes()[:2] {
		s.restore(n, backup)
	}
	s.runWith(foundersFlag(s.Nodes()[:2]...), s.Nodes()[:2]...)
	s.must(os.Remove(filepath.Join(last.DataDir, "replica", "identity.json")))
	s.must(s.tryToGrow(last))
	s.kept(last, "*/state/state-*.db")
	s.kept(last, "*/log/*.log")
}

// Promises: join-2.
func TestBlankReplicaThatWasInvitedFoundsNothingLater(t *testing.T) {
	s := start(t, 3)
	wiped := s.Node(0)
	s.Node(1).Kill()
	s.must(wiped.Wipe())
	s.runWith("--initial-cluster=", wiped)
	s.awaitLatestLog(wiped, "the cluster has no leader")
	s.KillAll()
	s.runWith("--initial-cluster=", wiped)
	s.awaitLog(wiped, "since a member of one has called it")
	if _, err := s.tryPut(wiped, &pb.PutRequest{Key: []byte("unwanted")}); err == nil {
		t.Error("it acknowledged a write")
	}
}

// No storage file has been flushed since there were five, and one of the two was away for all of it.
//
// Promises: disk-17.
func TestMajorityOfAShrunkClusterResumes(t *testing.T) {
	s := start(t, 5)
	leader, followers := s.roles()
	absent, ids := followers[0], []uint64{s.whole(followers[2]), s.whole(followers[3])}
	absent.Kill()
	for _, id := range ids {
		s.eventually("a removal", func() error {
			_, err := pb.NewClusterClient(leader.Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: id})
			return err
		})
	}
	s.put(leader, "saved", "yes")
	s.KillAll()
	s.run(leader, absent)
	s.expect("saved", "yes", leader, absent)
}

func TestRestoredFoundersWaitForAMemberThatStillRuns(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3})
	s.must(s.StartAll())
	s.put(s.Node(0), "saved", "yes")
	restored := s.Node(0)
	s.restore(restored, s.saveBackup(restored))
	s.runWith("--initial-cluster=", restored)
	s.awaitLog(restored, "still runs in cluster")
	s.Node(1).Kill()
	s.Node(2).Kill()
	s.expect("saved", "yes", restored)
}
