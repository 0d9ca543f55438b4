package datadir

import (
	"fmt"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// RestoringName names the disk of a restore that has not finished.
const RestoringName = "restoring"

// Restoring is where a restore builds its disk.
func (d *Dir) Restoring() Disk { return Disk(filepath.Join(d.path, RestoringName)) }

// BeginRestore leaves Restoring in place, with none of an earlier restore's files.
func (d *Dir) BeginRestore() error {
	if err := vfs.Mkdir("datadir.layout", string(d.Restoring())); err != nil {
		return err
	}
	return eraseFrom(d.Restoring().State(), backend.Owns)
}

// RequireNoRestore fails if a restore was cut short. The directory would otherwise pass for a new one.
func (d *Dir) RequireNoRestore() error {
	if d.Restoring().Exists() && !d.Live().Exists() {
		return fmt.Errorf("a restore into %s did not finish: run `swapline snapshot restore` again, or delete %s to start with no data", d.path, d.Restoring())
	}
	return nil
}
