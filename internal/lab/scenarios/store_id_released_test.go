//go:build external

package scenarios

import "testing"

func TestUpgradedStoreGetsAnIDThatItsSettingsCanState(t *testing.T) {
	m := startReleased(t, 3)
	m.put(m.Node(0), "saved", "yes")
	m.roll(m.current, m.Nodes()...)
	id := m.storeID(m.Node(0))
	m.expectStoreID(id, m.Nodes()...)

	wiped := m.Node(1)
	m.wipe(wiped)
	m.startWith(wiped, "--store-id="+id)
	m.whole(wiped)
	m.expect("saved", "yes", wiped)
}
