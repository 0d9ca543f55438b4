// Package faulttest lets a test, built with the tag crashpoints, make the disk
// of its own process misbehave.
package faulttest

import (
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// New returns an empty data directory and the control of its disk. The test
// must not be parallel: the plan holds for every step in the process.
func New(t *testing.T) (dataDir string, disk *fault.Disk) {
	t.Helper()
	dataDir, control := filepath.Join(t.TempDir(), "data"), t.TempDir()
	disk, err := fault.NewDisk(control, dataDir)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(fault.Env, control)
	return dataDir, disk
}
