//go:build faults

package scenarios

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/datadir"
)

// Two stores use the same names. One lists a stopped member at its namesake's address by mistake.
//
// Promises: join-5.
func TestWrongAddressInAnotherStoreStopsNoCluster(t *testing.T) {
	s := start(t, 1, defaultToken)
	bystander := s.Node(0)
	s.put(bystander, "saved", "yes")

	other := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 3, Flags: []string{defaultToken}}), t: t}
	other.must(other.StartAll())
	other.whole(other.Nodes()...)
	moved, through := other.Node(0), other.Node(1)
	update := &pb.MemberUpdateRequest{ID: other.whole(moved), PeerURLs: []string{bystander.PeerURL}}
	other.must(moved.Terminate(other.within(patience)))
	other.eventually("MemberUpdate", func() error {
		_, err := other.members(through).MemberUpdate(other.within(requestTimeout), update)
		return err
	})
	s.awaitLog(bystander, "the peer belongs to another cluster")
	s.staysUncontestedFor(10*time.Second, bystander)
}

// The founder never runs at its new address with its disk. But the empty cluster there is younger than the update.
//
// Promises: join-3.
func TestFounderThatLostItsDiskInAMoveIsContested(t *testing.T) {
	s := start(t, 1)
	founder, survivor := s.Node(0), s.nextNode()
	s.runWith(joinOnly, founder)
	s.must(s.tryToGrow(survivor))
	url := s.spareURL()
	s.relist(founder, url)
	s.put(survivor, "saved", "yes")
	s.must(survivor.Terminate(s.within(patience)))
	s.must(founder.Wipe())
	founder.Move(url, url)
	s.run(founder)
	s.put(founder, "between", "yes")

	s.run(survivor)
	s.awaitLog(founder, "refusing clients")
}

// From then on, no clock decides whether a cluster at that address is contested.
func TestMemberThatRunsAtItsNewAddressEndsItsMove(t *testing.T) {
	s := start(t, 1)
	n, url := s.Node(0), s.spareURL()
	awaitMoving := func(want bool) {
		s.eventually("the membership on disk", func() error {
			id, err := datadir.Disk(filepath.Join(n.DataDir, "replica")).Identity()
			if err == nil && (id.Members[0].Moved != 0) != want {
				err = fmt.Errorf("it has %+v", id.Members)
			}
			return err
		})
	}
	s.relist(n, url)
	awaitMoving(true)
	s.restartAt(n, url)
	awaitMoving(false)
}
