package vfs_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLockAdmitsOneHolder(t *testing.T) {
	dir := t.TempDir()
	first, err := vfs.Lock(dir)
	must(t, err)
	if _, err := vfs.Lock(dir); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("second lock: %v", err)
	}
	must(t, first.Close())
	second, err := vfs.Lock(dir)
	must(t, err)
	must(t, second.Close())
}

func TestWriteFileIsPrivateAndIgnoresLeftovers(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	must(t, vfs.Mkdir("mkdir", dir))
	must(t, vfs.Mkdir("mkdir", dir))
	path := filepath.Join(dir, "file")
	must(t, os.WriteFile(path+".tmp", []byte("left by a crash"), 0o644))
	must(t, vfs.WriteFile("write", path, []byte("new")))
	if data, err := os.ReadFile(path); string(data) != "new" {
		t.Fatalf("read %q, %v", data, err)
	}
	for _, p := range []string{path, dir, filepath.Dir(dir)} {
		info, err := os.Stat(p)
		must(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", p, info.Mode())
		}
	}
}
