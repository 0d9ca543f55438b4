//go:build external

package scenarios

import (
	"fmt"
	"testing"
)

func TestRevertWritesUnderALeaderOfTheThirdRelease(t *testing.T) {
	m := startReleased(t, 3)
	leader, _ := m.roles()
	to := fmt.Sprint("--to=", m.put(leader, "/app/key", "old"))
	m.put(leader, "/app/key", "bad")
	m.builds.Store(3, m.current)
	reader, err := m.AddReadReplica(leader)
	m.must(err)
	m.must(reader.WaitHealthy(m.within(patience)))
	m.revert(reader, to, "--yes")
	m.expect("/app/key", "old", leader)
}
