package btree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A Format is a version of the file. A new file has the oldest, which earlier releases read, until [File.Upgrade].
type Format uint32

const (
	// OldestFormat has one heap of records, and one buffer to a group.
	OldestFormat Format = 3
	// NewestFormat has a second heap for brief records, and stacks of buffers.
	NewestFormat Format = 4
)

// ErrOtherFormat means that neither root has this engine's magic number. The
// file is some other kind, or is badly damaged.
var ErrOtherFormat = fmt.Errorf("%w: no root is intact, or this is not a Swapline storage file", vfs.ErrDamaged)

// The file starts with two copies of the root, a block each.
const (
	rootCopies = 2
	rootsSize  = rootCopies * blockSize
	// rootSize is the start of a root's block, which ends in a checksum. Any later
	// format keeps that, the magic number and the version where they are.
	rootSize = 512
)

var rootMagic = [8]byte{'s', 'w', 'p', 'l', 'n', 'e', 'x', 't'}

// A root names one commit.
type root struct {
	Magic   [8]byte
	Version Format
	// IsImage says that the extents lie back to back, up to the manifest.
	IsImage  bool
	Commit   uint64
	Manifest manifestRef
	// Sealed is set by Seal.
	Sealed bool
	// Base is the last whole manifest, if the commit's own is short. Otherwise it is zero.
	Base manifestRef
}

// manifests returns the commit's own, and then any base.
func (r root) manifests() []manifestRef {
	if r.Base.Size == 0 {
		return []manifestRef{r.Manifest}
	}
	return []manifestRef{r.Manifest, r.Base}
}

func (r root) encode() []byte {
	r.Magic = rootMagic
	block := make([]byte, blockSize)
	_, _ = binary.Encode(block, order, r) // a block has room
	order.PutUint32(block[rootSize-checksumSize:], checksum(block[:rootSize-checksumSize]))
	return block
}

// readRoot returns the newest intact root, and which copy that is.
func readRoot(device io.ReaderAt) (newest root, place int, err error) {
	place, err = -1, ErrOtherFormat
	for i := range rootCopies {
		var raw [rootSize]byte
		if _, err := device.ReadAt(raw[:], int64(i)*blockSize); err != nil && !errors.Is(err, io.EOF) {
			return root{}, 0, err
		}
		var r root
		_, _ = binary.Decode(raw[:], order, &r) // raw is long enough
		switch {
		case r.Magic != rootMagic:
		case checksum(raw[:rootSize-checksumSize]) != order.Uint32(raw[rootSize-checksumSize:]):
			err = damaged("no root is intact")
		case r.Version < OldestFormat || r.Version > NewestFormat:
			return root{}, 0, fmt.Errorf("%w: the storage file has format %d, and this build reads formats up to %d",
				vfs.ErrVersion, r.Version, NewestFormat)
		case place < 0 || r.Commit > newest.Commit:
			newest, place = r, i
		}
	}
	if place >= 0 {
		err = nil
	}
	return newest, place, err
}

// Recognizes reports whether a file is of this engine's kind, intact or not.
func Recognizes(file io.ReaderAt) bool {
	_, _, err := readRoot(file)
	return !errors.Is(err, ErrOtherFormat)
}

// writeRoots makes a root durable in both copies, one after the other, so that a
// power cut can tear only one. The copy numbered last is written last.
func writeRoots(device Device, r root, last int, write, sync vfs.Step) error {
	block := r.encode()
	for _, place := range []int{1 - last, last} {
		if err := device.WriteAt(write, block, int64(place)*blockSize); err != nil {
			return err
		}
		if err := device.Sync(sync); err != nil {
			return err
		}
	}
	return nil
}
