//go:build faults

package scenarios

import (
	"os"
	"os/exec"
	"testing"

	"github.com/swapline/swapline/internal/trouble"
)

// A machine that is reverted with its memory does not know that it has restarted.
// A server that numbers all its runs alike stands in for it.
//
// Promises: disk-14.
func TestVoterRevertedWithItsMemoryCannotOutvoteASavedWrite(t *testing.T) {
	startWith(t, 5, trouble.SameBoot).forgetAWrite(rolledBack, false)
}

// Promises: disk-16.
func TestKernelWithOrWithoutStatxKeepsTheDiskAndFindsACopy(t *testing.T) {
	const without = "WITHOUT_STATX=1"
	s := startWith(t, 1, trouble.SameBoot, without)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	for _, env := range [][]string{nil, {without}} {
		s.fill(n, "k/", 100, 10<<10) // enough for new segments
		n.Kill()
		s.must(n.StartWith(nil, env))
		s.whole(n)
		s.expect("saved", "yes", n)
	}
	n.Kill()
	s.replaceByCopy(n)
	s.must(n.StartWith(nil, []string{without}))
	s.stopForAnOperator(n)
}

// Promises: disk-16.
func TestFileSystemThatCannotExposeACopyIsRefusedForVotersOnly(t *testing.T) {
	s := startWith(t, 1, trouble.SameBoot)
	mount := t.TempDir()
	if output, err := exec.Command("bindfs", "--no-allow-other", t.TempDir(), mount).CombinedOutput(); err != nil {
		t.Skipf("cannot mount with bindfs: %v: %s", err, output)
	}
	t.Cleanup(func() {
		s.KillAll()
		s.must(exec.Command("fusermount", "-u", mount).Run())
	})
	flags, env := []string{"--data-dir=" + mount}, []string{"WITHOUT_STATX=1"} // in case it has birth times
	voter := s.nextNode()
	s.must(voter.StartWith(flags, env))
	s.awaitRefusal(voter, "could not be told from a remount")
	if _, err := os.Stat(mount + "/replica"); err == nil {
		t.Error("the refused voter has left files")
	}

	s.put(s.Node(0), "saved", "yes")
	reader, err := s.AddReadReplica(s.Node(0))
	s.must(err)
	reader.Kill()
	s.must(reader.StartWith(flags, env))
	s.expect("saved", "yes", reader)
}
