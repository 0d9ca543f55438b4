package archive

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// ErrUnavailable is wrapped by an error of a [Source] that says nothing about the file, such as an outage.
// It ends the whole reading. Taking it for damage would have an operator settle for an earlier point.
var ErrUnavailable = errors.New("the archive is unavailable")

// ErrLocked is for a file that no key opens. Damage to its header looks the same, so the other files have to tell.
var ErrLocked = errors.New("it is not encrypted to any key in --decrypt-with, or its header is damaged")

// ErrTooLong is for a file that is longer than any archiver writes.
var ErrTooLong = damaged("it is too long")

// A Source is a place that has an archive's files. It is safe for concurrent use.
// The error for a file that it lacks wraps fs.ErrNotExist.
type Source interface {
	// String names the place to an operator.
	String() string
	// Names lists the files, and may list others too.
	Names(ctx context.Context) ([]string, error)
	// Read returns a whole file, or ErrTooLong if it has more than so many bytes.
	Read(ctx context.Context, name string, most int64) ([]byte, error)
	// Local returns a path on this machine at which a file can be read, until Release.
	Local(ctx context.Context, name string) (path string, _ error)
	Release(name string)
}

// A Dir is an archive in a directory.
type Dir string

func (d Dir) String() string { return string(d) }

// Names implements [Source].
func (d Dir) Names(context.Context) (names []string, _ error) {
	entries, err := vfs.ReadDir(string(d))
	for _, e := range entries {
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// Read implements [Source].
func (d Dir) Read(_ context.Context, name string, most int64) ([]byte, error) {
	path := filepath.Join(string(d), name)
	size, err := sizeOf(path)
	if err != nil {
		return nil, err
	}
	if size > most {
		return nil, ErrTooLong
	}
	return vfs.ReadFile(path)
}

// Local implements [Source].
func (d Dir) Local(_ context.Context, name string) (string, error) {
	return filepath.Join(string(d), name), nil
}

// Release implements [Source].
func (Dir) Release(string) {}
