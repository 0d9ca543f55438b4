package datadir

import (
	"errors"
	"io/fs"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// RequireOwnStore is [state.RequireOwnStore] for the storage file, if there is one.
func (d Disk) RequireOwnStore() error {
	err := d.readFile(func(image *backend.Image) error { return state.RequireOwnStore(image) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
