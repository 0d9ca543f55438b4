package peer

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestACrowdOfReadReplicasLeavesALabelForANewMember(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry())
	for member := range uint64(2 * maxLabels) {
		m.with(member, Feed)
	}
	if label := m.label(0xabc); label != "abc" {
		t.Errorf("the member's label is %q, want abc", label)
	}
}
