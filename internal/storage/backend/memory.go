package backend

import (
	"errors"
	"slices"

	"github.com/swapline/swapline/internal/storage/vfs"
)

var (
	// ErrOnDisk means that a read would have had to wait for the disk.
	ErrOnDisk = errors.New("backend: the data is not in memory")
	// errMayWait means that a read is too large to be quick, or that the system cannot tell where its data is.
	errMayWait = errors.New("backend: the read might take long")
)

// InMemory returns a Reader of the view that never waits, and fails instead. It
// does not scan. After any error, the view itself must be asked. It is valid
// while the view is pinned.
func (v *View) InMemory() Reader { return (*memoryReader)(&v.layers) }

type memoryReader layers

func (m *memoryReader) Mark() Mark { return m.mark }

func (m *memoryReader) Get(b Bucket, key []byte) ([]byte, error) {
	return (*layers)(m).find(m.base.inMemory, b, key, nil)
}

func (m *memoryReader) Record(key []byte, w *Window) ([]byte, error) {
	return (*layers)(m).find(m.base.inMemory, Records, key, w)
}

func (*memoryReader) Scan(Bucket, []byte, []byte, func(key, value []byte) bool) error {
	return errMayWait
}

// Resident is InMemory for a caller that has the time to copy a record of any size.
func (v *View) Resident() Reader { return residentReader{(*memoryReader)(&v.layers)} }

type residentReader struct{ *memoryReader }

func (r residentReader) Record(key []byte, w *Window) ([]byte, error) {
	return (*layers)(r.memoryReader).find(r.base.resident, Records, key, w)
}

// pageCache reads the parts of a file that the kernel holds in memory.
type pageCache struct{ file *vfs.File }

// Refusal implements [btree.ChoosyReader].
func (pageCache) Refusal(size int) error {
	if size >= bulkSize {
		return errMayWait
	}
	return nil
}

// ReadAt implements [io.ReaderAt].
func (c pageCache) ReadAt(p []byte, offset int64) (int, error) {
	if err := c.Refusal(len(p)); err != nil {
		return 0, err
	}
	switch filled, known := c.file.ReadCached(p, offset); {
	case filled:
		return len(p), nil
	case known:
		return 0, ErrOnDisk
	}
	return 0, errMayWait
}

// inParts is a pageCache for reads of any size.
type inParts struct{ cache pageCache }

// ReadAt implements [io.ReaderAt].
func (c inParts) ReadAt(p []byte, offset int64) (n int, _ error) {
	for part := range slices.Chunk(p, bulkSize/2) {
		if _, err := c.cache.ReadAt(part, offset+int64(n)); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}
