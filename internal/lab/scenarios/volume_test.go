//go:build faults || external

package scenarios

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestVoterWhoseVolumeIsNotMountedFoundsNoEmptyStore(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.put(n, "saved", "yes")
	s.unmountVolume(n)
	for range 2 {
		s.run(n)
		s.awaitPage(n, "/readyz", "was on another volume")
		n.Kill()
	}

	t.Log("the operator chooses an empty store")
	notes, err := filepath.Glob(cluster.RuntimeDir(n.DataDir) + "/*/*.volume")
	s.must(err)
	s.must(os.Remove(notes[0]))
	s.run(n)
	s.expect("saved", "", n)
}

func TestFirstBootstrapFollowsAStartWithoutTheVolume(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3})
	n := s.Node(0)
	s.must(os.MkdirAll(n.DataDir, 0o700))
	s.unmountVolume(n)
	s.run(n)
	s.awaitPage(n, "/metrics", "swapline_")
	n.Kill()
	s.must(os.Remove(n.DataDir))
	s.must(os.Rename(n.DataDir+".volume", n.DataDir))
	s.run(s.Nodes()...)
	s.put(n, "saved", "yes")
}

// unmountVolume kills a node, and moves its data directory aside.
// A link to another file system stands for the directory that is left when a volume is not mounted.
func (s *stage) unmountVolume(n *node) {
	s.t.Helper()
	beneath, err := os.MkdirTemp("/dev/shm", "unmounted")
	s.must(err)
	s.t.Cleanup(func() { n.Kill(); s.must(os.RemoveAll(beneath)) })
	var here, there syscall.Stat_t
	s.must(syscall.Stat(n.DataDir, &here))
	if s.must(syscall.Stat(beneath, &there)); here.Dev == there.Dev {
		s.t.Skip("the data is in /dev/shm too")
	}
	n.Kill()
	s.must(os.Rename(n.DataDir, n.DataDir+".volume"))
	s.must(os.Symlink(beneath, n.DataDir))
}
