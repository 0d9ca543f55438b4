package backup

import (
	"errors"
	"path/filepath"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/backend"
)

var errIncomplete = errors.New("it is a replica's storage file, and may lack the last writes, which were in that replica's log: " +
	"copy the whole data directory, run `swapline accept` on the copy, and restore the copy's file. " +
	"If the log is gone, pass --allow-missing-writes")

// requireComplete refuses a storage file that may lack writes which its replica had.
func (s *source) requireComplete() error {
	if s.hasDigest {
		return nil // a backup
	}
	image, err := backend.OpenFile(s.file.Name())
	if err != nil {
		return err
	}
	if !image.Sealed && !endsItsLog(s.file.Name(), image.Mark()) {
		err = errIncomplete
	}
	return errors.Join(err, image.Close())
}

// endsItsLog reports whether the file is still in its data directory, where the log has nothing after it.
func endsItsLog(path string, mark backend.Mark) bool {
	disk := datadir.Disk(filepath.Join(path, "..", ".."))
	if own, err := backend.NewestFile(disk.State()); err != nil || own != filepath.Clean(path) {
		return false
	}
	return disk.EndsAt(mark.Index)
}
