//go:build crashpoints

package crashtest

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const diskPackage = "github.com/swapline/swapline/internal/storage/vfs"

// covered reports whether some scenario attacks the step, or the steps that
// package vfs derives from it.
func covered(step string, orDerived bool) bool {
	return slices.ContainsFunc(append(scenarios(), scenario{points: archivePoints()}), func(s scenario) bool {
		return slices.ContainsFunc(s.points, func(p point) bool {
			return p.step == step || orDerived && p.step == step+".syncdir"
		})
	})
}

// checkStepsAreKnown fails if a process has passed a step that no scenario attacks.
func (r *rig) checkStepsAreKnown() {
	for _, d := range r.disks {
		passed, err := d.Passed()
		r.must(err)
		for _, step := range passed {
			if !covered(step, false) {
				r.t.Errorf("no scenario attacks the step %q", step)
			}
		}
	}
}

// TestEveryStepIsAttacked finds the steps in the server's source, so that it
// also sees those that no test reaches.
//
// Promises: swap-3.
func TestEveryStepIsAttacked(t *testing.T) {
	t.Parallel()
	packages := serverPackages(t)
	found := 0
	for _, p := range packages {
		if !slices.Contains(p.Imports, diskPackage) || strings.Contains(p.ImportPath, "/internal/lab/") { // which is no part of a replica
			continue
		}
		for _, step := range stepConstants(t, p, packages) {
			if found++; !covered(step, true) {
				t.Errorf("no scenario attacks the step %q of %s", step, p.ImportPath)
			}
		}
	}
	if found == 0 {
		t.Fatal("found no steps")
	}
}

// listedPackage is what go list says of a package.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles, Imports        []string
}

func serverPackages(t *testing.T) map[string]listedPackage {
	output, err := exec.Command("go", "list", "-deps", "-export", "-buildvcs=false", "-json", "../../../cmd/swapline").Output()
	if err != nil {
		t.Fatal(err)
	}
	packages := map[string]listedPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var p listedPackage
		if err := decoder.Decode(&p); err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(p.ImportPath, diskPackage+"/fault") {
			t.Errorf("a release build holds %s", p.ImportPath)
		}
		packages[p.ImportPath] = p
	}
	return packages
}

// stepConstants returns the value of every constant expression of type vfs.Step.
func stepConstants(t *testing.T, p listedPackage, all map[string]listedPackage) (steps []string) {
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	exports := func(path string) (io.ReadCloser, error) { return os.Open(all[path].Export) }
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", exports)}
	info := types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	if _, err := config.Check(p.ImportPath, positions, files, &info); err != nil {
		t.Fatal(err)
	}
	for _, expression := range info.Types {
		if expression.Value != nil && expression.Type.String() == diskPackage+".Step" {
			steps = append(steps, constant.StringVal(expression.Value))
		}
	}
	slices.Sort(steps)
	return slices.Compact(steps)
}
