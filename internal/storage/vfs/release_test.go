//go:build !crashpoints

package vfs_test

import (
	"go/build"
	"slices"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/storage/vfs/fault/faulttest"
)

func TestReleaseBuildHasNoCrashPoints(t *testing.T) {
	dir, d := faulttest.New(t)
	must(t, d.Set(fault.Plan{Full: true, Rules: []fault.Rule{{Step: "*", Action: fault.IOError}}}))
	must(t, vfs.WriteFile("s", dir+"/file", []byte("data")))
	if passed, err := d.Passed(); len(passed) > 0 || err != nil {
		t.Errorf("listed steps %v, %v", passed, err)
	}
	pkg, err := build.ImportDir(".", 0)
	must(t, err)
	if slices.ContainsFunc(pkg.Imports, func(path string) bool { return strings.HasSuffix(path, "/fault") }) {
		t.Errorf("a release build imports %v", pkg.Imports)
	}
}
