//go:build external

package scenarios

import (
	"testing"

	"github.com/swapline/swapline/internal/node/datadir"
)

// The survivor's last change of members is younger than the empty cluster, as a wrong address would be.
func TestFirstVoterThatNoSurvivorsSettingsNameIsContestedDuringAnUpgrade(t *testing.T) {
	m := startSecondRelease(t, 1)
	first := m.growFirstVoter(2)
	survivor, moved := m.Node(1), m.Node(2)
	m.put(first, "saved", "yes")
	m.converged(m.Nodes()...)
	m.KillAll()
	m.must(first.Wipe())
	m.builds.Store(first.Index, m.current)
	m.startWith(first, "--advertise-client-urls=http://127.0.0.2:1", foundersFlag(first))
	m.put(first, "between", "yes")

	m.runWith(joinOnly, survivor, moved)
	url := m.spareURL()
	m.relist(moved, url)
	m.awaitIdentity(survivor, func(id datadir.Identity) bool { return listsURL(id, url) })
	moved.Kill()
	m.must(survivor.Terminate(m.within(patience)))
	m.builds.Store(survivor.Index, m.current)
	m.startWith(survivor, joinOnly, foundersFlag(survivor))
	m.awaitLog(first, "refusing clients")
}
