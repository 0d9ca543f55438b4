//go:build faults

package scenarios

import (
	"strings"
	"testing"
)

// Promises: audit-1.
func TestReplicaThatStoresWritesDifferentlyAsksForAnAudit(t *testing.T) {
	s := start(t, 3)
	leader, _ := s.roles()
	wrong := s.startReader()
	s.put(leader, "key", "right")
	s.expect("key", "right", s.Nodes()...)
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.put(leader, "later", "yes")
	const asking = "asking for an audit"
	s.awaitLog(wrong, asking)
	s.awaitLog(wrong, "cannot be trusted")
	s.kept(wrong, "*")
	s.expect("key", "right", s.Nodes()...)
	for _, n := range s.Others(wrong) {
		if strings.Contains(n.Log(), asking) {
			t.Errorf("%s is sound, and has asked too", n.Name)
		}
	}
}
