//go:build !crashpoints

package disk_test

import (
	"go/build"
	"slices"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/disk"
	"github.com/swapline/swapline/internal/disk/fault"
	"github.com/swapline/swapline/internal/disk/fault/faulttest"
)

func TestReleaseBuildHasNoCrashPoints(t *testing.T) {
	dir, d := faulttest.New(t)
	must(t, d.Set(fault.Plan{Full: true, Rules: []fault.Rule{{Step: "*", Action: fault.IOError}}}))
	must(t, disk.WriteFile("s", dir+"/file", []byte("data")))
	if passed, err := d.Passed(); len(passed) > 0 || err != nil {
		t.Errorf("listed steps %v, %v", passed, err)
	}
	pkg, err := build.ImportDir(".", 0)
	must(t, err)
	if slices.ContainsFunc(pkg.Imports, func(path string) bool { return strings.HasSuffix(path, "/fault") }) {
		t.Errorf("a release build imports %v", pkg.Imports)
	}
}
