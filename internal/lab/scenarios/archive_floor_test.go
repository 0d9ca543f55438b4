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

// Promises: restore-8.
func TestRestoresOfOnePointInTheFutureRepeatNoRevision(t *testing.T) {
	a := startArchiving(t, 1, nil)
	voter := a.Node(0)
	a.restore(voter, a.saveBackup(voter), "--bump-revision=4000000000000000", "--mark-compacted", "--ahead-of-clock")
	a.run(voter)
	a.archived(a.put(voter, "saved", "for the era's base"))
	seen := a.put(voter, "saved", "in the future")
	until := fmt.Sprint("--until=", seen)
	for range 2 {
		a.archived(seen)
		a.reader.Kill()
		a.restore(voter, a.dir, until)
		a.run(voter)
		next := a.put(voter, "later", "")
		if next <= seen {
			t.Fatalf("a write got revision %d, after a client saw %d", next, seen)
		}
		seen = next
		a.run(a.reader)
	}
}
