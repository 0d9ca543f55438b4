//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/status"
)

// startByInit founds a store as the manual says, and returns its ID. Every start has that in its flags.
func startByInit(t *testing.T, size int) (s *stage, id string) {
	t.Helper()
	s = layOut(t, cluster.Options{Size: size, NodeFlags: func(int) []string { return []string{"--store-id=" + id} }})
	id = s.initStore(s.Node(size - 1))
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.put(s.Node(0), "saved", "yes")
	return s, id
}

// initStore prepares a node to found a store, and returns the store's ID.
func (s *stage) initStore(n *node) string {
	s.t.Helper()
	printed, err := exec.Command(clustertest.Binary(s.t), "init", "--data-dir", n.DataDir).Output()
	s.must(err)
	return strings.TrimSpace(string(printed))
}

// storeID waits until a node's status shows one.
func (s *stage) storeID(n *node) (id string) {
	s.t.Helper()
	s.eventually(n.Name+" shows its store's ID", func() error {
		got, err := status.Fetch(s.within(requestTimeout), http.DefaultClient, []string{n.ClientURL})
		if id = got.Store; id == "" {
			return errors.Join(errors.New("it has none"), err)
		}
		return nil
	})
	return id
}

func (s *stage) expectStoreID(want string, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		if got := s.storeID(n); got != want {
			s.t.Fatalf("%s has the store %s, want %s", n.Name, got, want)
		}
	}
}

// Promises: join-1.
func TestStoreIsFoundedOnceAndKeepsItsID(t *testing.T) {
	s, id := startByInit(t, 3)
	voters, reader := s.Voters(), s.addOutpost()
	s.expectStoreID(id, s.Nodes()...)
	s.wipe(voters[2]) // on which init ran
	s.run(voters[2])
	s.whole(voters...)
	backup := s.saveBackup(voters[2])

	reader.Kill()
	s.wipe(voters...)
	s.run(voters...)
	s.awaitLogNotService(voters[0], "an empty disk does not bootstrap it again")
	s.serveNothing(voters...)

	s.KillAll()
	for _, n := range voters {
		s.restore(n, backup)
	}
	s.run(s.Nodes()...)
	s.put(voters[0], "restored", "yes")
	s.expect("restored", "yes", reader)
	s.expectStoreID(id, s.Nodes()...)

	s.converged(s.Nodes()...)
	s.wipe(voters[1:]...)
	voters[0].Kill()
	for _, n := range voters {
		s.operate(n, "accept")
	}
	s.run(voters...)
	s.expect("saved", "yes", voters...)
	s.expectStoreID(id, voters...)
}

// Promises: reboot-1.
func TestVolumeThatIsRevertedToJustAfterInitFoundsNoSecondStore(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 1})
	n, picture := s.Node(0), t.TempDir()
	flag := "--store-id=" + s.initStore(n)
	s.must(os.CopyFS(picture, os.DirFS(n.DataDir)))
	s.runWith(flag, n)
	s.put(n, "saved", "yes")
	n.LoseCounter()
	s.runWith(flag, n)
	s.put(n, "saved", "after a reboot too")

	n.Kill()
	s.must(os.RemoveAll(n.DataDir))
	s.must(os.CopyFS(n.DataDir, os.DirFS(picture)))
	s.runWith(flag, n)
	s.awaitLogNotService(n, "an empty disk does not bootstrap it again")

	s.wipe(n) // a new order is obeyed
	s.operate(n, "init", flag)
	s.runWith(flag, n)
	s.put(n, "founded", "on purpose")
}

func TestVoterWithASpareInitIsToldToEmptyItsDirectory(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3})
	flag := "--store-id=" + s.initStore(s.Node(0))
	s.initStore(s.Node(1))
	s.runWith(flag, s.Node(1))
	s.awaitRefusal(s.Node(1), "only one voter needs `swapline init`")
}

// Promises: join-1.
func TestDiskOfAnotherStoreIsRefused(t *testing.T) {
	s, id := startByInit(t, 1)
	n, other := s.Node(0), fmt.Sprint("--store-id=", state.NewStoreID())
	backup := s.saveBackup(n)
	s.runWith(other, n)
	s.awaitRefusal(n, "belongs to store "+id)
	if output, err := exec.Command(clustertest.Binary(t), "init", "--data-dir", n.DataDir).CombinedOutput(); err == nil {
		t.Errorf("init took a directory with data: %s", output)
	}
	s.run(n)
	s.expect("saved", "yes", n)

	s.restore(n, backup)
	s.runWith(other, n)
	s.awaitRefusal(n, "belongs to store "+id)
	s.restore(n, backup, other)
	s.runWith(other, n)
	s.expect("saved", "yes", n)
	s.expectStoreID(strings.TrimPrefix(other, "--store-id="), n)
}

// The names, addresses and token all fit.
//
// Promises: join-1.
func TestEmptyDiskJoinsNoStoreButItsOwn(t *testing.T) {
	s, _ := startByInit(t, 3)
	n := s.Node(1)
	s.wipe(n)
	s.runWith(fmt.Sprint("--store-id=", state.NewStoreID()), n)
	s.awaitLogNotService(n, "is not of the store")
	s.serveNothing(n)
	s.must(n.Restart())
	s.whole(n)
	s.expect("saved", "yes", n)
}

// The first store still lists that machine, with its name, address and token, and keeps calling it.
//
// Promises: join-1.
func TestStoreFoundedByInitHeedsNoOtherStore(t *testing.T) {
	s := start(t, 3)
	n, id := s.Node(2), fmt.Sprint("--store-id=", state.NewStoreID())
	s.put(n, "saved", "first")
	s.wipe(n)
	s.operate(n, "init", id)
	s.must(n.StartWith([]string{id, foundersFlag(n)}, nil))
	s.put(n, "saved", "second")
	s.throughout(longEnough, func() error {
		_, err := s.tryGet(n, "saved", true)
		return err
	})
	s.expect("saved", "second", n)
	s.expect("saved", "first", s.Others(n)...)
}

// Promises: join-1.
func TestEmptyReadReplicaFollowsNoStoreButItsOwn(t *testing.T) {
	s, _ := startByInit(t, 1)
	reader := s.addOutpost()
	s.wipe(reader)
	s.runWith(fmt.Sprint("--store-id=", state.NewStoreID()), reader)
	s.serveNothing(reader)
	s.must(reader.Restart())
	s.expect("saved", "yes", reader)
}
