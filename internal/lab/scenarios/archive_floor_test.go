//go:build faults

package scenarios

import (
	"fmt"
	"testing"
)

// Only the archive knows of the cluster that started in the future.
//
// Promises: restore-8.
func TestRestoreOfAnEarlierEraStartsAboveTheWholeArchive(t *testing.T) {
	a := startArchiving(t, 1, nil)
	voter := a.Node(0)
	early := a.put(voter, "saved", "in the first era")
	a.archived(early)
	a.restore(voter, a.saveBackup(voter), "--bump-revision=4000000000000000", "--mark-compacted", "--ahead-of-clock")
	a.run(voter)
	seen := a.put(voter, "saved", "in the future")
	a.archived(seen)
	a.reader.Kill()

	until, bump := fmt.Sprint("--until=", early), fmt.Sprint("--bump-revision=", seen)
	a.must(voter.Wipe())
	a.failToRestore(voter, bump, a.dir, until)
	a.restore(voter, a.dir, until, bump, "--mark-compacted", "--ahead-of-clock")
	a.run(voter)
	if next := a.put(voter, "later", ""); next <= seen {
		t.Errorf("a write got revision %d, after a client saw %d", next, seen)
	}
}
