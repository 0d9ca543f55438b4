package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// refuseEtcd fails for a directory that etcd has used. Its log may be elsewhere.
func refuseEtcd(path string) error {
	for _, part := range []string{"wal", "snap"} {
		if _, err := vfs.Type(filepath.Join(path, "member", part)); err == nil {
			return fmt.Errorf("%s is an etcd data directory: save a snapshot of it, and import that into a new directory with `swapline snapshot restore`", path)
		}
	}
	return nil
}

// RequireWritable fails unless this user can write in a directory or create it. It returns the
// directory or, if that is missing, its nearest parent.
func RequireWritable(path string) (nearest string, err error) {
	for nearest = filepath.Clean(path); ; nearest = filepath.Dir(nearest) {
		if err = unix.Access(nearest+"/.", unix.R_OK|unix.W_OK|unix.X_OK); !errors.Is(err, fs.ErrNotExist) || nearest == filepath.Dir(nearest) {
			break
		}
	}
	if err != nil {
		err = fmt.Errorf("--data-dir: cannot write in %s (%w): make %s a directory that belongs to the replica's user", nearest, err, path)
	}
	return nearest, err
}

// Foresee returns why a replica could not start in a directory, and whether its file has
// authentication on. It changes nothing, and takes no lock.
func Foresee(path string, voter bool) (authOn bool, err error) {
	if err := refuseEtcd(path); err != nil {
		return false, err
	}
	nearest, err := RequireWritable(path)
	if err != nil {
		return false, err
	}
	live := (&Dir{path: path}).Live()
	if voter && !Disk(live.Log()).Exists() {
		if err := vfs.RequireLastingIdentity(nearest); err != nil {
			return false, err
		}
	}
	// A file that cannot be read here may be in use, and one that is damaged is replaced at the start.
	_ = live.readFile(func(image *backend.Image) (err error) {
		authOn, err = auth.Enabled(image)
		return err
	})
	return authOn, nil
}
