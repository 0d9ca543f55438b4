//go:build faults || external

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/backend"
)

// bareFile returns a copy of a disk's storage file, without its log.
func (s *stage) bareFile(disk datadir.Disk) string {
	s.t.Helper()
	dir := s.t.TempDir()
	s.must(os.CopyFS(dir, os.DirFS(disk.State())))
	path, err := backend.NewestFile(dir)
	s.must(err)
	return path
}

// The last write is only in the log, unless the flusher happened to run before the kill.
//
// Promises: restore-5.
func TestFileCopiedWithoutItsLogRestoresOnlyIfItHasEveryWrite(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "before the stop")
	s.must(n.Terminate(s.within(patience)))
	stopped := s.bareFile(liveDisk(n))
	s.run(n)
	s.put(n, "saved", "before the crash")
	n.Kill()
	crashed := s.bareFile(liveDisk(n))
	s.operate(n, "accept")
	accepted := s.bareFile(liveDisk(n))

	s.failToRestore(n, "may lack the last writes", crashed, "--skip-hash-check")
	s.restore(n, crashed, "--skip-hash-check", "--allow-missing-writes")
	for file, want := range map[string]string{stopped: "before the stop", accepted: "before the crash"} {
		s.restore(n, file, "--skip-hash-check")
		s.run(n)
		s.expect("saved", want, n)
	}
}

// The file is put back as it was before the last write, which its log still has.
//
// Promises: restore-5.
func TestFileInItsDirectoryIsNotRestoredWithoutTheRestOfItsLog(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	n.Kill()
	old := s.bareFile(liveDisk(n))
	s.run(n)
	s.put(n, "saved", "yes")
	file := filepath.Join(datadir.Disk(s.copyOfDisk(n)).State(), filepath.Base(old))
	s.must(os.Rename(old, file))
	s.failToRestore(n, "may lack the last writes", file, "--skip-hash-check")
}

func TestCheckRefusesADirectoryOfEtcds(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := os.MkdirAll(filepath.Join(dir, "member", "wal"), 0o700); err != nil {
		t.Fatal(err)
	}
	output, err := exec.Command(clustertest.Binary(t), "serve", "--check", "--data-dir", dir).CombinedOutput()
	if entries, _ := os.ReadDir(dir); err == nil || !strings.Contains(string(output), "etcd data directory") || len(entries) != 1 {
		t.Errorf("the check ended with %v, left %v, and said: %s", err, entries, output)
	}
}
