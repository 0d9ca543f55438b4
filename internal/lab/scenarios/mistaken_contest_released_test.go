//go:build external

package scenarios

import (
	"errors"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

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
