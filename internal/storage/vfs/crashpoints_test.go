//go:build crashpoints

package vfs_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/storage/vfs/fault/faulttest"
)

func wantFiles(t *testing.T, dir string, want map[string]string) {
	t.Helper()
	got := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, path))
		got[path] = string(data)
		return err
	}))
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatal(diff)
	}
}

func TestPowerCutKeepsOnlyWhatWasSynced(t *testing.T) {
	dir, d := faulttest.New(t)
	t.Chdir(dir)
	sub := filepath.Join(dir, "sub")
	must(t, vfs.Mkdir("s", sub))
	for _, name := range []string{"written", "removed", "renamed", "replaced"} {
		must(t, vfs.WriteFile("s", filepath.Join(sub, name), []byte(name)))
	}
	f, err := vfs.Open("sub/written")
	must(t, err)
	before, err := f.Identity()
	must(t, errors.Join(err, f.WriteAt("s", []byte("W"), 0), f.Sync("s")))
	must(t, errors.Join(f.WriteAt("s", []byte("lost and longer"), 2), f.Truncate("s", 1), f.Close()))
	created, err := vfs.Create("s", "sub/created")
	must(t, err)
	must(t, errors.Join(created.Sync("s"), created.Close()))
	must(t, errors.Join(vfs.Remove("s", "sub/removed"), vfs.Rename("s", "sub/renamed", "sub/replaced")))
	must(t, errors.Join(vfs.Rename("s", "sub", "moved"), vfs.SyncDir("s", dir), vfs.RemoveAll("s", "moved")))

	must(t, d.PowerCut())
	wantFiles(t, dir, map[string]string{
		"moved/written": "Written", "moved/removed": "removed", "moved/renamed": "renamed", "moved/replaced": "replaced",
	})
	f, err = vfs.Open(filepath.Join(dir, "moved/written"))
	must(t, err)
	defer f.Close()
	if after, err := f.Identity(); after != before {
		t.Fatalf("identity went from %v to %v (%v)", before, after, err)
	}
}

func TestTornPowerCutKeepsSomeSectors(t *testing.T) {
	dir, d := faulttest.New(t)
	path := filepath.Join(dir, "file")
	f, err := vfs.Create("s", path)
	must(t, err)
	const size = 64 * 512
	must(t, errors.Join(vfs.SyncDir("s", dir), f.WriteAt("s", bytes.Repeat([]byte{1}, size), 0), f.Close()))
	must(t, d.TornPowerCut(1))
	data, err := os.ReadFile(path)
	must(t, err)
	if kept := bytes.Count(data, []byte{1}); kept == 0 || kept == size || kept%512 != 0 {
		t.Fatalf("%d of %d bytes were kept", kept, size)
	}
}

func TestFailedSyncSavesNothingUntilItIsWrittenAgain(t *testing.T) {
	dir, d := faulttest.New(t)
	for _, name := range []string{"synced", "rewritten"} {
		path := filepath.Join(dir, name)
		must(t, vfs.WriteFile("s", path, []byte("old")))
		f, err := vfs.Open(path)
		must(t, errors.Join(err, d.Set(fault.Plan{Rules: []fault.Rule{{Step: "sync", Action: fault.IOError, Times: 1}}})))
		must(t, f.WriteAt("s", []byte("new"), 0))
		if err := f.Sync("sync"); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the sync returned %v", err)
		}
		if name == "rewritten" {
			must(t, f.WriteAt("s", []byte("new"), 0))
		}
		must(t, errors.Join(f.Sync("sync"), f.Close()))
	}
	wantFiles(t, dir, map[string]string{"synced": "new", "rewritten": "new"})
	must(t, d.PowerCut())
	wantFiles(t, dir, map[string]string{"synced": "old", "rewritten": "new"})
}

func TestRuleActsOnTheChosenPasses(t *testing.T) {
	_, d := faulttest.New(t)
	for _, after := range []bool{false, true} {
		must(t, d.Set(fault.Plan{Rules: []fault.Rule{{Step: "a.*", Action: fault.IOError, Skip: 1, Times: 2, After: after}}}))
		var failed, ran []bool
		for range 4 {
			must(t, vfs.Do("b.one", func() error { return nil }))
			done := false
			err := vfs.Do("a.one", func() error { done = true; return nil })
			failed, ran = append(failed, errors.Is(err, syscall.EIO)), append(ran, done)
		}
		if !slices.Equal(failed, []bool{false, true, true, false}) || !slices.Equal(ran, []bool{true, after, after, true}) {
			t.Errorf("after=%v: failed %v, ran %v", after, failed, ran)
		}
	}
	passed, _ := d.Passed()
	fired, _ := d.Fired()
	if !slices.Equal(passed, []string{"a.one", "b.one"}) || !slices.Equal(fired, []string{"a.one"}) {
		t.Errorf("passed %v, fired %v", passed, fired)
	}
}

func TestFullDiskRefusesOnlyWhatNeedsRoom(t *testing.T) {
	dir, d := faulttest.New(t)
	path := filepath.Join(dir, "file")
	must(t, vfs.WriteFile("s", path, nil))
	must(t, d.Set(fault.Plan{Full: true}))
	if free := vfs.Free(dir); free != 0 {
		t.Errorf("free: %d", free)
	}
	if err := vfs.WriteFile("s", path, nil); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("write: %v", err)
	}
	must(t, errors.Join(vfs.Remove("s", path), vfs.SyncDir("s", dir)))
}

func TestStallLastsUntilTheNextPlan(t *testing.T) {
	_, d := faulttest.New(t)
	must(t, d.Set(fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Stall}}}))
	done := make(chan error)
	go func() { done <- vfs.Do("a", func() error { return nil }) }()
	select {
	case err := <-done:
		t.Fatalf("the step did not stall, and returned %v", err)
	case <-time.After(100 * time.Millisecond):
	}
	must(t, d.Set(fault.Plan{}))
	must(t, <-done)
}
