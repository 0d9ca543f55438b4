//go:build faults || external

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// One place gets copies of the archive from before and after a rollback. The replica saw no rollback, so both are of era 1.
//
// Promises: restore-12.
func TestCopiesOfAnArchiveFromBothSidesOfARollbackAreNotOneHistory(t *testing.T) {
	for name, reverted := range map[string]bool{"its directory is new": false, "its directory was reverted too": true} {
		t.Run(name, func(t *testing.T) {
			a := startArchiving(t, 1, nil)
			copyFiles := func(from, to string) { a.must(exec.CommandContext(a.within(patience), "cp", "-rT", from, to).Run()) }
			voter, earlier, elsewhere := a.Node(0), filepath.Join(t.TempDir(), "earlier"), a
			elsewhere.dir = filepath.Join(t.TempDir(), "elsewhere")
			shared := a.put(voter, "saved", "in both")
			a.archived(shared)
			a.must(a.reader.Terminate(a.within(patience)))
			copyFiles(a.dir, earlier)
			disk := a.picture(voter)
			archive := func(value string) (revision int64) {
				a.run(a.reader)
				a.archived(shared)
				a.fill(voter, value, 20, 1)
				revision = a.put(voter, "saved", value)
				a.archived(revision)
				a.must(a.reader.Wipe())
				copyFiles(a.dir, elsewhere.dir)
				a.must(os.RemoveAll(a.dir))
				return revision
			}
			lost := archive("before the rollback")
			voter.Kill()
			a.must(disk.RollBack())
			a.run(voter)
			if reverted {
				copyFiles(earlier, a.dir)
			}
			last := archive("after the rollback")
			elsewhere.refused("two histories each have", until(min(lost, last)))
			if !reverted && len(elsewhere.archived(last)) != 2 {
				t.Errorf("the status has the spans %+v, want one for each history", elsewhere.archived(last))
			}
			a.run(a.reader)
			elsewhere.restored(shared, until(shared))
		})
	}
}
