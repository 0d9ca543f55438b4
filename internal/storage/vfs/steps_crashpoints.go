//go:build crashpoints

package vfs

import (
	"math"
	"os"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// allocate runs a step that a full disk would refuse.
func allocate(step Step, op func() error) error {
	return fault.Self().Pass(string(step), true, op)
}

// change runs a step that needs no room.
func change(step Step, op func() error) error {
	return fault.Self().Pass(string(step), false, op)
}

func write(step Step, f *os.File, off int64, n int, op func() error) error {
	return allocate(step, func() error { return fault.Self().Overwrite(f, off, off+int64(n), op) })
}

func truncate(step Step, f *os.File, size int64, op func() error) error {
	return change(step, func() error { return fault.Self().Overwrite(f, size, math.MaxInt64, op) })
}

func syncFile(step Step, f *os.File, op func() error) error {
	return fault.Self().DropIfFailed(f, change(step, func() error { return fault.Self().SyncFile(f, op) }))
}

func syncDir(step Step, dir string, op func() error) error {
	return change(step, func() error { return fault.Self().SyncDir(dir, op) })
}

func room(free int64) int64 {
	if fault.Self().NoRoom() {
		return 0
	}
	return free
}
