package peer

import "testing"

func TestACrowdOfReadReplicasLeavesALabelForANewMember(t *testing.T) {
	n := newNetwork(t, alice)
	m := n.metrics
	for member := range uint64(2 * maxLabels) {
		m.with(member, Feed)
		m.with(member, Calls)
	}
	n.Directory.Set(0xabc, nil, nil)
	if label := m.label(0xabc); label != "abc" {
		t.Errorf("the member's label is %q, want abc", label)
	}
}
