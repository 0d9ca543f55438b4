package backend

import (
	"context"
	"errors"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/format2"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// An Image is a state file or a backup, of either format, opened read-only. No
// replica may be using the file. The bytes read from it are valid until Close.
type Image struct {
	Reader
	// Format is the version of the file's format.
	Format int
	// Sealed is set if the file has every entry of its log; see Seal.
	Sealed bool
	// Verify checks all that the file holds.
	Verify func(context.Context) error
	Close  func() error
}

// OpenFile opens an image. Bytes after its end are ignored.
func OpenFile(path string) (*Image, error) {
	raw, err := vfs.OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	b, err := newFile(raw, btree.NewCache(cacheSize()), btree.Open)
	if err == nil {
		return &Image{b.reader(), int(b.snapshot.Format()), b.snapshot.Sealed(), b.snapshot.Verify, func() error {
			b.release()
			return b.file.close()
		}}, nil
	} else if !errors.Is(err, btree.ErrOtherFormat) {
		return nil, err
	}
	old, err := format2.Open(path)
	if err != nil {
		return nil, err
	}
	return &Image{oldReader{old}, format2.Format, false, old.Verify, old.Close}, nil
}
