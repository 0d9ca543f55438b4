package datadir

import (
	"context"
	"errors"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// MakeSeed replaces the disk's identity with one that waits to found a cluster
// from the storage file, and returns that file's mark. The disk must be closed,
// and have no log. It fills in the seed's Contents.
func (d Disk) MakeSeed(ctx context.Context, seed Seed) (_ backend.Mark, err error) {
	path, err := backend.NewestFile(d.State())
	if err != nil {
		return backend.Mark{}, err
	}
	image, err := backend.OpenFile(path)
	if err != nil {
		return backend.Mark{}, err
	}
	defer func() { err = errors.Join(err, image.Close()) }()
	mark := image.Mark()
	hash, err := state.Hash(ctx, image)
	if err != nil {
		return mark, err
	}
	seed.Contents = Contents{Term: mark.Term, Index: mark.Index, Hash: hash}
	return mark, d.SaveIdentity(Identity{Seed: &seed})
}
