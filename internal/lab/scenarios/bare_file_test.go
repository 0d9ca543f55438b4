package scenarios

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The write is only in the log, unless the flusher happened to run before the kill.
func TestFileCopiedWithoutItsLogAfterACrashHasEveryWrite(t *testing.T) {
	s := start(t, 3)
	leader, _ := s.roles()
	s.put(leader, "saved", "yes")
	s.KillAll()
	files, err := filepath.Glob(filepath.Join(s.copyOfDisk(leader), "state", "state-*.db"))
	s.must(err)
	s.restore(leader, files[0], "--skip-hash-check")
	s.runWith(foundersFlag(leader), leader)
	var got string
	s.eventually("an answer", func() (err error) {
		got, err = s.tryGet(leader, "saved", false)
		return err
	})
	var fault error
	if got != "yes" {
		fault = fmt.Errorf("the restored store has %q for an acknowledged write", got)
	}
	knownbug.FailsAtTimes(t, fault)
}
