package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// An operator ends a cluster's wait for absent voters with an empty file. Only
// those who own the data can make one, and that needs no leader, as a login would.
const (
	resumeName = "resume"
	// resumeRenewal is how often the file is made anew, until the replica deletes it.
	resumeRenewal = 200 * time.Millisecond
)

// Resume asks the replica that runs on a data directory to stop waiting for absent
// voters. It returns once the replica has taken the request, which it withdraws if ctx ends first.
func Resume(ctx context.Context, dir string) error {
	if _, err := LiveIn(dir).Identity(); err != nil {
		return fmt.Errorf("cannot read %s as a replica's data directory: %w", dir, err)
	}
	path := filepath.Join(dir, resumeName)
	for ctx.Err() == nil {
		file, err := vfs.Create("rejoin.create", path)
		if err == nil {
			err = file.Close()
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		wait.Sleep(ctx, resumeRenewal)
		if err := vfs.Remove("rejoin.drop", path); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("no replica on %s is part of a majority that waits for an absent voter, so nothing has changed: see `swapline status`", dir)
}

// ResumeRequests returns a function that takes a request of Resume's, and reports whether there was one.
// It passes over a file that is there already, which a killed command or a reverted volume may have left.
func (d *Dir) ResumeRequests() (take func() bool) {
	path := filepath.Join(d.path, resumeName)
	old, noOld := vfs.Lstat(path)
	return func() bool {
		request, err := vfs.Lstat(path)
		return err == nil && (noOld != nil || !request.ModTime().Equal(old.ModTime())) && vfs.Remove("rejoin.drop", path) == nil
	}
}
