package backend

import "context"

// An Image is a state file or a backup, opened read-only. It cannot be opened
// while a replica is using it.
type Image struct {
	Reader
	base *base
}

// OpenFile opens an image. Bytes after its last page are ignored.
func OpenFile(path string) (*Image, error) {
	_, b, err := openFile(path, 0, true)
	if err != nil {
		return nil, err
	}
	return &Image{Reader: b.reader(), base: b}, nil
}

// Size returns the bytes in the image, and those of them in use.
func (i *Image) Size() (file, inUse int64) { return i.base.meta.size(), i.base.inUse }

// Verify checks every page and entry.
func (i *Image) Verify(ctx context.Context) error { return i.base.verify(ctx, pressing()) }

// Close ends the use of the image and of all bytes read from it.
func (i *Image) Close() error {
	i.base.release()
	i.base.file.pinned.Wait()
	return i.base.file.db.Close()
}
