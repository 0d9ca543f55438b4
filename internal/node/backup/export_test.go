package backup

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func exported(t *testing.T, path string) string {
	t.Helper()
	target := filepath.Join(t.TempDir(), "etcd.db")
	_, size, err := Export(t.Context(), path, target, Options{})
	check(t, err)
	info, err := os.Stat(target)
	check(t, err)
	if left, _ := os.ReadDir(filepath.Dir(target)); len(left) != 1 || info.Size() != size || info.Mode().Perm() != 0o600 {
		t.Errorf("an export of %d bytes left %v, with %d bytes and mode %v", size, left, info.Size(), info.Mode())
	}
	return target
}

func TestAnExportImportsWhole(t *testing.T) {
	for _, name := range []string{"swapline-2", "swapline-3"} {
		wantSurvey(t, restore(t, exported(t, saved(t, sample(t, name))), Options{}))
	}
}

func TestExportFinishesAJob(t *testing.T) {
	r := restore(t, saved(t, sample(t, "swapline-3")), Options{})
	storetest.BeginDeletion(t, r.Handle)
	storetest.WantDeletionDone(t, restore(t, exported(t, saved(t, r.backup())), Options{}).Handle)
}

func TestAFailedExportLeavesNothing(t *testing.T) {
	good := sample(t, "swapline-3")
	flipped := bytes.Clone(good)
	flipped[len(flipped)/2] ^= 1
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		ctx          context.Context
		data         []byte
		target, want string
	}{
		{t.Context(), good, "kept", "exists"},
		{t.Context(), good, "missing/new", "no such file"},
		{t.Context(), flipped, "new", "checksum does not match"},
		{t.Context(), good[:len(good)/2], "new", "truncated"},
		{t.Context(), sample(t, "etcd-3.7.4"), "new", "of etcd already"},
		{ended, good, "new", "canceled"},
	} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "kept"), []byte("kept"), 0o600))
		_, _, err := Export(c.ctx, saved(t, c.data), filepath.Join(dir, c.target), Options{})
		left, _ := os.ReadDir(dir)
		kept, _ := os.ReadFile(filepath.Join(dir, "kept"))
		if err == nil || !strings.Contains(err.Error(), c.want) || len(left) != 1 || string(kept) != "kept" {
			t.Errorf("got %v and left %v, want %q", err, left, c.want)
		}
	}
}
