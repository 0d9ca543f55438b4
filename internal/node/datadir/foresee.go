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
	if Tripwire(path) != "" {
		return nil
	}
	for _, part := range []string{"wal", "snap"} {
		if _, err := vfs.Lstat(filepath.Join(path, EtcdName, part)); err == nil {
			return fmt.Errorf("%s is an etcd data directory: save a snapshot of it, and import that into a new directory with `swapline snapshot restore`", path)
		}
	}
	return nil
}

// CheckAccess fails unless this user can write in a data directory or create it, and a voter could
// use its file system. It changes nothing.
func CheckAccess(path string, voter bool) (err error) {
	nearest := filepath.Clean(path)
	for ; ; nearest = filepath.Dir(nearest) {
		if err = unix.Access(nearest+"/.", unix.R_OK|unix.W_OK|unix.X_OK); !errors.Is(err, fs.ErrNotExist) || nearest == filepath.Dir(nearest) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("--data-dir: cannot write in %s (%w): make %s a directory that belongs to the replica's user", nearest, err, path)
	}
	if voter && !Disk(LiveIn(path).Log()).Exists() {
		return vfs.RequireLastingIdentity(nearest)
	}
	return nil
}

// Foresee fails for a directory of etcd's, and otherwise reports whether its file has
// authentication on. It changes nothing, and takes no lock.
func Foresee(path string) (authOn bool, _ error) {
	// A file that cannot be read here may be in use, and one that is damaged is replaced at the start.
	_ = LiveIn(path).readFile(func(image *backend.Image) (err error) {
		authOn, err = auth.Enabled(image)
		return err
	})
	return authOn, refuseEtcd(path)
}
