package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// An operator ends a cluster's wait for absent voters with an empty file. Only
// those who own the data can make one, and that needs no leader, as a login would.
const (
	// Each request has a name of its own, so that only a replica deletes it for another command.
	resumeName    = "resume-%x.request"
	resumePattern = "resume-*.request"
	// resumeRenewal is how often the file is made anew, until the replica deletes it.
	resumeRenewal = 200 * time.Millisecond
)

// Resume asks the replica that runs on a data directory to stop waiting for absent
// voters. It returns once the replica has taken the request, which it withdraws if ctx ends first.
// If the replica has open marks, it does what [Choose] does.
func Resume(ctx context.Context, dir string) error {
	id, err := IdentityIn(dir)
	if err != nil {
		return err
	}
	if len(id.Marks) > 0 {
		return Choose(ctx, dir, id.Marks)
	}
	return EndWait(ctx, dir)
}

// IdentityIn reads the identity of the replica whose data directory an operator has named.
func IdentityIn(dir string) (Identity, error) {
	id, err := LiveIn(dir).Identity()
	if err != nil {
		return id, fmt.Errorf("cannot read %s as a replica's data directory: %w", dir, err)
	}
	return id, nil
}

// EndWait is the part of Resume that chooses no history.
func EndWait(ctx context.Context, dir string) error {
	for ctx.Err() == nil {
		path := filepath.Join(dir, fmt.Sprintf(resumeName, NewID()))
		file, err := vfs.Create("rejoin.create", path)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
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
	old := d.resumeFiles()
	return func() (taken bool) {
		for _, path := range d.resumeFiles() {
			if !slices.Contains(old, path) && vfs.Remove("rejoin.drop", path) == nil {
				taken = true
			}
		}
		return taken
	}
}

func (d *Dir) resumeFiles() (paths []string) {
	entries, _ := vfs.ReadDir(d.path) // the command then reports that nothing has changed
	for _, e := range entries {
		if ours, _ := filepath.Match(resumePattern, e.Name()); ours {
			paths = append(paths, filepath.Join(d.path, e.Name()))
		}
	}
	return paths
}
