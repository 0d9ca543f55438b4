//go:build faults || external

package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/datadir"
)

const (
	noList       = "--initial-cluster="
	defaultToken = "--initial-cluster-token=etcd-cluster"
)

func (s *stage) startWith(n *node, flags ...string) {
	s.t.Helper()
	s.must(n.StartWith(flags, nil))
}

func logged(n *node, text string) error { return hasLine(n.Log(), text) }

// awaitLogNotService waits for a line in a node's log, and fails as soon as the node answers a read.
func (s *stage) awaitLogNotService(n *node, text string) {
	s.t.Helper()
	s.eventually(n.Name+" logs", func() error {
		if value, err := s.tryGet(n, "saved", true); err == nil {
			s.t.Fatalf("%s answered a read, with %q", n.Name, value)
		}
		return logged(n, text)
	})
}

func (s *stage) dropMember(through, n *node) {
	s.t.Helper()
	s.removeID(through, s.whole(n))
}

func (s *stage) removeID(through *node, id uint64) {
	s.t.Helper()
	s.eventually("a removal", func() error {
		_, err := pb.NewClusterClient(through.Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: id})
		if errors.Is(err, rpctypes.ErrGRPCMemberNotFound) { // the answer to an earlier try was lost
			return nil
		}
		return err
	})
}

// Promises: restore-1.
func TestRestoredVotersFoundOnlyWithFoundersThatSomebodyListed(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "yes")
	backup := s.saveBackup(s.Node(0))
	s.KillAll()
	for _, n := range s.Nodes() {
		s.restore(n, backup, "--initial-advertise-peer-urls", n.PeerURL) // which lists nobody either
		s.startWith(n, noList, joinOnly)
	}
	for _, n := range s.Nodes() {
		s.awaitLogNotService(n, "list every voter in --initial-cluster")
	}
	s.KillAll()
	s.runWith(joinOnly, s.Nodes()...)
	s.expect("saved", "yes", s.Nodes()...)
	s.allServe(s.Nodes()...)
}

// Promises: restore-1.
func TestAcceptedDisksThatAreAllEmptyFoundNothing(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3})
	for _, n := range s.Nodes() {
		s.must(os.Mkdir(n.DataDir, 0o700))
		s.operate(n, "accept")
	}
	s.runWith(joinOnly, s.Nodes()...)
	for _, n := range s.Nodes() {
		s.awaitLogNotService(n, "every accepted disk is empty or damaged")
	}
}

// The store still lists a member whose address has gone to a replica of another.
//
// Promises: join-7.
func TestBlankDiskJoinsOnlyTheClusterThatItsSettingsDescribe(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "yes")
	reused, absent := s.Node(2), "absent="+s.spareURL()
	for _, flags := range [][]string{
		{"--name=other", "--initial-cluster=other=" + reused.PeerURL, defaultToken},
		{"--name=other", "--initial-cluster=other=" + reused.PeerURL + "," + absent, defaultToken, joinOnly},
		{"--name=" + s.Node(0).Name, noList, defaultToken, joinOnly},
		{noList, defaultToken},
		{foundersFlag(reused) + "," + absent, defaultToken, joinOnly},
		{noList, "--initial-cluster-token=other", joinOnly},
		{"--initial-cluster-token=other"},
	} {
		s.must(errors.Join(reused.Wipe(), os.Remove(reused.LogPath)))
		s.startWith(reused, flags...)
		s.awaitLogNotService(reused, "do not describe")
	}
	s.must(reused.Wipe())
	s.startWith(reused, noList, joinOnly, defaultToken)
	s.expect("saved", "yes", reused)
}

func TestAddedMemberNeedsNoListAndNoToken(t *testing.T) {
	s := start(t, 3)
	s.put(s.Node(0), "saved", "yes")
	added := s.nextNode()
	s.eventually("MemberAdd", func() error {
		_, err := pb.NewClusterClient(s.Node(0).Conn()).MemberAdd(s.within(patience), &pb.MemberAddRequest{PeerURLs: []string{added.PeerURL}})
		return err
	})
	s.startWith(added, noList, defaultToken)
	s.expect("saved", "yes", added)
}

// No member calls a removed founder, so only what it has seen for itself can hold it back.
//
// Promises: join-2.
func TestRemovedFounderThatHasMetItsClusterFoundsNothing(t *testing.T) {
	s := start(t, 2)
	last, removed := s.Node(0), s.Node(1)
	s.must(s.tryToGrow(s.nextNode()))
	s.dropMember(last, removed)
	s.must(errors.Join(removed.Wipe(), removed.Start()))
	s.awaitLog(removed, "no member has this replica's peer URL")
	s.KillAll()
	s.must(last.Wipe())
	s.run(last, removed)
	s.awaitLogNotService(last, "has been in a cluster")
}

// The survivor no longer lists one of the founders, and must tell that one too.
//
// Promises: join-3.
func TestEmptyClusterStopsAnsweringOnceItHearsASurvivor(t *testing.T) {
	s := start(t, 2)
	founders, survivor := s.Nodes(), s.nextNode()
	s.must(s.tryToGrow(survivor))
	s.dropMember(survivor, founders[1])
	s.put(survivor, "saved", "yes")
	s.expectApplied("saved", "yes", survivor)
	s.must(survivor.Terminate(s.within(patience)))
	s.must(errors.Join(founders[0].Wipe(), founders[1].Wipe()))
	s.run(founders...)
	s.put(founders[0], "between", "yes") // nothing can tell this from a first start

	s.run(survivor)
	s.awaitLog(survivor, "was bootstrapped empty in place of")
	for _, n := range founders {
		s.awaitLog(n, "refusing clients")
	}
	survivor.Kill() // its silence proves nothing
	for _, n := range founders {
		s.status(n)
		if value, err := s.tryGet(n, "saved", true); err == nil {
			t.Fatalf("%s answered a read, with %q", n.Name, value)
		}
	}

	for _, n := range founders { // the operator has chosen the new cluster
		s.must(n.Restart())
	}
	s.expect("between", "yes", founders...)
}

// Promises: join-3.
func TestOldDiskStopsNoClusterThatItIsNotASurvivorOf(t *testing.T) {
	s := start(t, 2)
	founders, old := s.Nodes(), s.nextNode()
	s.must(s.tryToGrow(old))
	s.put(old, "saved", "old")
	s.expectApplied("saved", "old", old)
	s.must(old.Terminate(s.within(patience)))
	s.KillAll()
	for _, c := range []struct {
		founders []*node
		flags    []string
	}{
		{founders, []string{"--initial-cluster-token=other"}},
		{s.Nodes(), []string{foundersFlag(s.Nodes()...), "--initial-cluster-state=new"}}, // it turns up at a founder's address
	} {
		for _, n := range c.founders {
			s.startWith(n, append(c.flags, "--data-dir="+t.TempDir())...)
		}
		s.put(founders[0], "saved", "new")
		s.whole(c.founders...)
		old.Kill()
		s.must(errors.Join(os.Remove(old.LogPath), old.Start()))
		s.awaitLog(old, "this disk belongs to cluster")
		s.expect("saved", "new", founders...)
		s.KillAll()
	}
}

// The image was taken after a first start, which drew an ID and joined nothing.
func (s *stage) imageOfABlankDisk(n *node) (identity []byte) {
	s.t.Helper()
	s.run(n)
	s.awaitLog(n, "not in a cluster yet")
	n.Kill()
	identity, err := os.ReadFile(filepath.Join(n.DataDir, "replica", "identity.json"))
	s.must(err)
	return identity
}

// startFromImage gives a node a blank disk with that identity, as a copy of the block device would.
func (s *stage) startFromImage(n *node, identity []byte) {
	s.t.Helper()
	s.must(n.Wipe())
	s.startWith(n, "--name=unknown", "--initial-cluster=unknown="+n.PeerURL, joinOnly, "--initial-cluster-token=other")
	s.eventually("a blank disk", func() error {
		_, err := datadir.Disk(filepath.Join(n.DataDir, "replica")).Identity()
		return err
	})
	n.Kill()
	s.must(os.WriteFile(filepath.Join(n.DataDir, "replica", "identity.json"), identity, 0o600))
	s.run(n)
}

// Promises: member-6.
func TestBlankDisksFromOneImageFoundAndHealUnderIDsOfTheirOwn(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3})
	first := s.Node(0)
	image := s.imageOfABlankDisk(first)
	s.startFromImage(s.Node(1), image)
	s.startFromImage(s.Node(2), image)
	s.run(first)
	id := s.whole(s.Node(2), s.Node(1), first)

	s.startFromImage(s.Node(2), image)
	if s.whole(s.Node(2)) == id || s.whole(first) != id {
		t.Errorf("a copy of its blank disk has taken the place of %s", first.Name)
	}
}

// Promises: member-8.
func TestReadReplicaKeepsToItsFileBesideAClusterThatWasFoundedEmpty(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.put(voter, "saved", "yes")
	reader, err := s.AddReadReplica()
	s.must(err)
	s.expect("saved", "yes", reader)
	s.awaitMetric(reader, installs, 1)
	voter.Kill()
	s.startWith(voter, "--data-dir="+t.TempDir(), "--initial-cluster-token=other")
	s.put(voter, "saved", "theirs")
	s.eventually("the read replica says why it stays", func() error {
		if value, err := s.tryGet(reader, "saved", true); err == nil && value != "yes" {
			t.Fatalf("the read replica answered %q", value)
		}
		return logged(reader, "which it keeps to")
	})
	if value, err := s.tryGet(reader, "saved", false); err == nil {
		t.Fatalf("the read replica answered a linearizable read, with %q", value)
	}
	s.must(voter.Restart())
	s.allServe(voter, reader)
}

// Promises: member-8.
func TestReadReplicaKeepsItsFileFromBeforeARestore(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.put(voter, "saved", "in the backup")
	backup := s.saveBackup(voter)
	s.put(voter, "saved", "later")
	reader, err := s.AddReadReplica()
	s.must(err)
	s.awaitMetric(reader, installs, 1)
	s.expect("saved", "later", reader)
	s.restore(voter, backup)
	s.run(voter)
	s.expect("saved", "in the backup", voter, reader)
	s.kept(reader, "*/state/state-*.db")
}

// Only the file that it sets aside has the voter's address.
//
// Promises: member-8.
func TestReadReplicaWhoseSeedsAreRetiredFollowsARestore(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(voter, "saved", "yes")
	url := s.spareURL()
	s.relist(voter, url)
	s.converged(voter, reader)
	s.restartAt(voter, url)
	s.restore(voter, s.saveBackup(voter))
	s.run(voter)
	s.put(voter, "restored", "yes")
	s.expect("restored", "yes", reader)
}

// Their disks, their settings and all that they hear are those of a first start.
func TestWipedFoundersThatHearNoSurvivorDenyNothing(t *testing.T) {
	s := start(t, 1)
	founder := s.Node(0)
	s.put(founder, "saved", "yes")
	s.must(errors.Join(founder.Wipe(), founder.Start()))
	var fault error
	if founder.WaitHealthy(s.within(patience)) == nil {
		s.expect("saved", "", founder)
		fault = errors.New("it founded an empty cluster, and says that a saved key does not exist")
	}
	knownbug.Fails(t, fault)
}
