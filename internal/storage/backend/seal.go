package backend

import (
	"errors"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Seal marks the closed state file in dir as having every entry of its log, so that
// a copy of the file alone can be told from one that lacks writes. [Open] breaks the seal.
func Seal(dir string) error {
	path, err := NewestFile(dir)
	if err != nil {
		return err
	}
	raw, err := vfs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(btree.Seal(newDevice(raw, vfs.FlushDelay)), raw.Close())
}
