package apply

import (
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Until then a replica can go back to the last release, which reads only format 3.
func TestFileTakesTheNewestFormatOnlyWithClusterVersionSix(t *testing.T) {
	dir := t.TempDir()
	m := newMachineAt(t, dir, compat.Fifth)
	formatAfter := func(entry Entry) int {
		m.run([]Entry{entry}, 1, 1)
		check(t, m.backend.Flush(t.Context()))
		paths, err := filepath.Glob(filepath.Join(dir, "*.db"))
		check(t, err)
		image, err := backend.OpenFile(paths[0])
		check(t, err)
		check(t, image.Verify(t.Context()))
		check(t, image.Close())
		return image.Format
	}
	if format := formatAfter(m.entry(&pb.PutRequest{Key: []byte("key")})); format != 3 {
		t.Errorf("at version 5 the file has format %d", format)
	}
	m.last++
	if format := formatAfter(Entry{Index: m.last, Term: 1, Command: state.RaiseVersion(compat.Sixth)}); format != 4 {
		t.Errorf("at version 6 the file has format %d", format)
	}
}
