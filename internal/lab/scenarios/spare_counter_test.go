//go:build faults

package scenarios

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Otherwise it would stand ready, and exit only once it had been chosen.
func TestASpareThatCannotKeepACounterDoesNotStart(t *testing.T) {
	notADirectory := filepath.Join(t.TempDir(), "file")
	s := layOut(t, cluster.Options{Size: 1, Flags: []string{"--spare", "--counter-dir=" + notADirectory}})
	s.must(os.WriteFile(notADirectory, nil, 0o600))
	spare, err := s.AddReadReplica()
	s.must(err)
	s.awaitRefusal(spare, "--counter-dir")
}
