package vfs

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// Touch sets a file's time of modification, and creates it empty if need be. It is no step,
// since nothing that must survive a crash may depend on it. A mounted file system keeps no such times.
func Touch(path string, at time.Time) error {
	if _, isKernel := holderOf(path).(kernel); !isKernel {
		return errors.ErrUnsupported
	}
	err := os.Chtimes(path, at, at)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.WriteFile(path, nil, fileMode); err != nil {
		return err
	}
	return os.Chtimes(path, at, at)
}
