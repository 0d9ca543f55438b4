package client

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALeaseFileIsFreeThoughAChildHasACopyOfIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lease")
	for range 2 {
		file, err := openLeaseFile(path)
		if err != nil {
			t.Fatal(err)
		}
		inherited, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(inherited) })
		file.close()
	}
}
