//go:build external

package scenarios

import (
	"errors"
	"os"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/storage/datadir"
)

// foundAgainDuringAnUpgrade returns a first voter that has lost its disk and founded again with these flags, once an
// upgraded survivor has met it. That one's last change of members is younger than the empty cluster, as a wrong address would be.
// inSettings says whether its --initial-cluster names the first voter.
func foundAgainDuringAnUpgrade(t *testing.T, inSettings bool, flags ...string) (*mixed, *node) {
	m := startSecondRelease(t, 1)
	first := m.growFirstVoter(2)
	survivor, moved := m.Node(1), m.Node(2)
	m.put(first, "saved", "yes")
	m.converged(m.Nodes()...)
	m.KillAll()
	m.must(first.Wipe())
	m.builds.Store(first.Index, m.current)
	m.startWith(first, append(flags, foundersFlag(first))...)
	m.put(first, "between", "yes")

	m.runWith(joinOnly, survivor, moved)
	url := m.spareURL()
	m.relist(moved, url)
	m.awaitIdentity(survivor, func(id datadir.Identity) bool { return listsURL(id, url) })
	moved.Kill()
	m.must(survivor.Terminate(m.within(patience)))
	m.must(os.Remove(survivor.LogPath))
	m.builds.Store(survivor.Index, m.current)
	if inSettings {
		m.startWith(survivor, joinOnly)
	} else {
		m.startWith(survivor, joinOnly, foundersFlag(survivor))
	}
	m.awaitLog(survivor, "the peer belongs to another cluster")
	return m, first
}

func TestFirstVoterThatFoundsAgainDuringAnUpgradeIsContested(t *testing.T) {
	m, first := foundAgainDuringAnUpgrade(t, false)
	m.awaitLog(first, "refusing clients")
}

const otherClientURL = "--advertise-client-urls=http://127.0.0.2:1"

func TestFirstVoterThatFoundsAgainWithOtherClientURLsDuringAnUpgradeIsContested(t *testing.T) {
	m, first := foundAgainDuringAnUpgrade(t, true, otherClientURL)
	m.awaitLog(first, "refusing clients")
}

// The survivor has the same inputs as one that was given a wrong address.
func TestFirstVoterThatNoSurvivorsSettingsNameIsContestedDuringAnUpgrade(t *testing.T) {
	m, first := foundAgainDuringAnUpgrade(t, false, otherClientURL)
	var fault error
	if cluster.Poll(m.within(longEnough), func() error { return logged(first, "refusing clients") }) != nil {
		fault = errors.New("the empty cluster goes on")
	}
	knownbug.Fails(t, fault)
}
