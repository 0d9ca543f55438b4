package datadir

// What a closed disk's storage file holds.

import (
	"context"
	"errors"
	"io/fs"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Origin returns the cluster that wrote the storage file, and how far that goes.
// Both are zero if the file is blank or missing.
func (d Disk) Origin() (cluster uint64, mark backend.Mark, err error) {
	err = d.readFile(func(image *backend.Image) (err error) {
		mark = image.Mark()
		cluster, err = state.ClusterID(image)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return cluster, mark, err
}

// Milestone returns that of the storage file.
func (d Disk) Milestone() (milestone state.Milestone, err error) {
	err = d.readFile(func(image *backend.Image) (err error) {
		milestone, err = state.MilestoneOf(image)
		return err
	})
	return milestone, err
}

// Read opens the storage file for the time of one call.
func (d Disk) Read(read func(backend.Reader) error) error {
	return d.readFile(func(image *backend.Image) error { return read(image) })
}

// RequireWhole returns an error that matches [state.ErrPartial] if the storage file is known to be partial.
func (d Disk) RequireWhole() error {
	if err := d.readFile(func(image *backend.Image) error { return state.RequireWhole(image) }); errors.Is(err, state.ErrPartial) {
		return err
	}
	return nil
}

// blank reports whether the disk is known to have no data, and to have been in no cluster.
func (d Disk) blank() bool {
	if _, mark, err := d.Origin(); err != nil || mark.Index > 0 { // which spares reading a long log
		return false
	}
	if id, _ := d.Identity(); id.Cluster != 0 { // the account has any error
		return false
	}
	a, err := d.Account()
	return err == nil && !a.mayHaveData()
}

// Contents identifies the storage file's state, for a Seed.
func (d Disk) Contents(ctx context.Context) (contents Contents, err error) {
	err = d.readFile(func(image *backend.Image) (err error) {
		contents.Term, contents.Index = image.Mark().Term, image.Mark().Index
		contents.Hash, err = state.Hash(ctx, image)
		return err
	})
	return contents, err
}

// Verify checks all of the storage file.
func (d Disk) Verify(ctx context.Context) error {
	return d.readFile(func(image *backend.Image) error { return image.Verify(ctx) })
}

func (d Disk) readFile(read func(*backend.Image) error) error {
	path, err := backend.NewestFile(d.State())
	if err != nil {
		return err
	}
	image, err := backend.OpenFile(path)
	if err != nil {
		return err
	}
	return errors.Join(read(image), image.Close())
}
