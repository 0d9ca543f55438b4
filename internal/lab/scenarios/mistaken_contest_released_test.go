//go:build external

package scenarios

import (
	"errors"
	"os"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/datadir"
)

// The update has no time, but the disk says when it was last saved.
func TestWrongAddressFromBeforeAnUpgradeStopsNoOtherStore(t *testing.T) {
	m := startSecondRelease(t, 3, defaultToken)
	other := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 1, Flags: []string{defaultToken}}), t: t}
	other.must(other.StartAll())
	bystander := other.Node(0)
	other.put(bystander, "saved", "yes")

	moved, through := m.Node(0), m.Node(1)
	update := &pb.MemberUpdateRequest{ID: m.whole(moved), PeerURLs: []string{bystander.PeerURL}}
	m.must(moved.Terminate(m.within(patience)))
	m.eventually("MemberUpdate", func() error {
		_, err := pb.NewClusterClient(through.Conn()).MemberUpdate(m.within(requestTimeout), update)
		return err
	})
	m.must(through.Terminate(m.within(patience)))
	m.must(os.Remove(through.LogPath))
	m.restartAs(m.current, through)

	m.awaitLog(through, "the peer belongs to another cluster")
	other.staysUncontestedFor(longEnough, bystander)
	m.restartAs(m.current, through) // it must remember
	m.whole(through)
	other.staysUncontestedFor(longEnough, bystander)
}

// With most of the places, the other store looks like founders that lost their disks.
func TestWrongAddressesOfMostMembersFromBeforeAnUpgradeStopNoOtherStore(t *testing.T) {
	m := startSecondRelease(t, 3, defaultToken)
	other := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 2, Flags: []string{defaultToken}}), t: t}
	other.must(other.StartAll())
	other.whole(other.Nodes()...)
	survivor := m.Node(2)
	for _, n := range other.Nodes() {
		m.relist(m.Node(n.Index), n.PeerURL)
	}
	m.awaitIdentity(survivor, func(id datadir.Identity) bool { return listsURL(id, other.Node(1).PeerURL) })
	m.must(survivor.Terminate(m.within(patience)))
	m.KillAll()
	m.restartAs(m.current, survivor)

	var fault error
	if cluster.Poll(other.within(patience), func() error { return logged(other.Node(0), "refusing clients") }) == nil {
		fault = errors.New("a store that was there before the updates refuses clients")
	}
	knownbug.Fails(t, fault)
}

func listsURL(id datadir.Identity, url string) bool {
	return slices.ContainsFunc(id.Members, func(m state.Member) bool { return slices.Contains(m.PeerURLs, url) })
}

// One member of three, with an empty cluster that is younger than the update.
func TestFounderThatMovedBeforeAnUpgradeAndLostItsDiskIsContested(t *testing.T) {
	m := startSecondRelease(t, 3)
	moved, survivor, url := m.Node(0), m.Node(1), m.spareURL()
	m.relist(moved, url)
	m.restartAt(moved, url)
	m.put(moved, "saved", "yes")
	m.awaitIdentity(survivor, func(id datadir.Identity) bool { return listsURL(id, url) })
	m.converged(m.Nodes()...)
	m.must(survivor.Terminate(m.within(patience)))
	m.KillAll()
	m.must(moved.Wipe())
	m.builds.Store(moved.Index, m.current)
	m.runWith("--initial-cluster="+moved.Name+"="+url, moved)
	m.put(moved, "between", "yes")

	m.restartAs(m.current, survivor)
	m.awaitLog(moved, "refusing clients")
}
