package btree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// A Device is the file under the engine. All of its I/O goes through here, so
// that a test can cut the power inside a commit.
type Device interface {
	io.ReaderAt
	WriteAt(step vfs.Step, p []byte, offset int64) error
	Sync(step vfs.Step) error
	Truncate(step vfs.Step, size int64) error
	// Punch turns a range into zeros, if the file system can do that.
	Punch(step vfs.Step, offset, size int64) error
	Size() (int64, error)
}

// A sharedDevice lets the goroutines of a commit write one at a time.
type sharedDevice struct {
	Device
	writing wait.Mutex
}

func (d *sharedDevice) WriteAt(step vfs.Step, p []byte, offset int64) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	return d.Device.WriteAt(step, p, offset)
}

// The disk steps of this package. A commit takes the first five in this order.
const (
	stepExtent   vfs.Step = "flush.extent"
	stepManifest vfs.Step = "flush.manifest"
	stepCommit   vfs.Step = "flush.commit"
	stepRoot     vfs.Step = "flush.root"
	stepRootSync vfs.Step = "flush.rootsync"

	stepClean     vfs.Step = "clean.extent"
	stepCleanSync vfs.Step = "clean.sync"
	stepTruncate  vfs.Step = "clean.truncate"
	stepPunch     vfs.Step = "clean.punch"

	stepOpenRoot vfs.Step = "open.root"
	stepOpenSync vfs.Step = "open.sync"
	stepSealRoot vfs.Step = "seal.root"
	stepSealSync vfs.Step = "seal.sync"
)

const (
	// blockSize is the unit in which space is given out. Nothing shares a block,
	// so a torn write harms only what was being written.
	blockSize    = 4096
	checksumSize = 4
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func wholeBlocks(size int) int { return (size + blockSize - 1) &^ (blockSize - 1) }

// padded returns data with zeros up to the end of its last block.
func padded(data []byte) []byte {
	return append(data, make([]byte, wholeBlocks(len(data))-len(data))...)
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", vfs.ErrDamaged, fmt.Sprintf(format, args...))
}

// readAt fills p. A file that is too short for that is damaged, and any other
// failure is the disk's.
func readAt(device io.ReaderAt, p []byte, offset int64) error {
	_, err := device.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		return damaged("the file is truncated")
	}
	return err
}

// A decoder reads varints. After one that does not fit, it is empty and gives zeros.
type decoder []byte

func (d *decoder) uint() uint64 {
	if rest := *d; len(rest) > 0 && rest[0] < 0x80 {
		*d = rest[1:]
		return uint64(rest[0])
	}
	v, n := binary.Uvarint(*d)
	if n <= 0 {
		v, n = 0, len(*d)
	}
	*d = (*d)[n:]
	return v
}

func (d *decoder) checksum() (sum uint32) {
	if len(*d) >= checksumSize {
		sum, *d = order.Uint32(*d), (*d)[checksumSize:]
	}
	return sum
}
