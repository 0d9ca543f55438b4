package seed

import (
	"fmt"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Init lets one data directory found an empty store, once, with the other voters that its settings will list.
func Init(path string, store state.StoreID) error {
	dir, err := datadir.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := dir.RequireNoRestore(); err != nil {
		return err
	}
	if old, _ := dir.Live().Identity(); old.Seed != nil && old.Seed.Init { // there is usually none
		return fmt.Errorf("%s is already prepared to bootstrap the store %v", path, old.Seed.Store)
	}
	if !dir.Unused() {
		return fmt.Errorf("%s has belonged to a store, or has met one: to create a new store, give an empty --data-dir", path)
	}
	if err := vfs.Mkdir("datadir.layout", string(dir.Live())); err != nil {
		return err
	}
	return dir.Live().SaveIdentity(datadir.Identity{Order: datadir.NewID(), Seed: &datadir.Seed{Store: store, Init: true}})
}
