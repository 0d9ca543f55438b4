package backend

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A Bucket is a separate key space, from 0 to 7.
type Bucket uint8

// A Mark says which state a view or a file holds. A blank file's is zero.
type Mark struct {
	Index, Term     uint64 // of the last log entry applied
	Revision, Floor int64  // the newest revision, and the compaction floor
}

// MaxKeySize is the longest key. The shortest is one byte.
const MaxKeySize = bbolt.MaxKeySize

const (
	// formatVersion is what a commit writes. Format 1 is format 2 with nothing deferred.
	formatVersion = 2
	oldestFormat  = 1

	// Each of the caller's buckets has a twin; see deferral.go.
	callerBuckets = 8
	bucketCount   = 2 * callerBuckets
	// headerBucket has one entry, the header, under headerKey.
	headerBucket Bucket = bucketCount

	checksumSize = 4
)

var (
	headerKey  = []byte("header")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// name is the bucket's name in the file.
func (b Bucket) name() []byte { return []byte{'a' + byte(b)} }

// checksum covers an entry's bucket, key and value, and where the key ends.
// It is stored after the value.
func checksum(b Bucket, key, value []byte) uint32 {
	sum := crc32.Update(uint32(len(key))<<8|uint32(b), castagnoli, key)
	return crc32.Update(sum, castagnoli, value)
}

// entry returns element i of a leaf of bucket b, checked against its checksum.
func (n node) entry(b Bucket, i int) (key, value []byte, sum uint32) {
	if n.field(i, 0) != 0 { // bbolt would take it for a bucket, and refuse to change it
		panic(damaged("entry %d of page %d has flags", i, order.Uint64(n)))
	}
	key, stored := n.key(i), n.value(i)
	if size := len(stored) - checksumSize; size >= 0 {
		value, sum = stored[:size:size], order.Uint32(stored[size:])
		if checksum(b, key, value) == sum {
			return key, value, sum
		}
	}
	panic(damaged("entry %d of page %d fails its checksum", i, order.Uint64(n)))
}

// A header is stored by every commit.
type header struct {
	Version uint32
	Mark    Mark
	// Digest is the sum of all other entries' checksums. It exposes what they
	// cannot: a page whose write was lost, leaving an intact older one.
	Digest uint64
}

func (h header) encode() []byte {
	raw, _ := binary.Append(nil, order, h) // fails only for types of no fixed size
	return raw
}

func decodeHeader(raw []byte) (h header, err error) {
	if len(raw) >= 4 && (order.Uint32(raw) < oldestFormat || order.Uint32(raw) > formatVersion) {
		return h, fmt.Errorf("%w: the state file has format %d, and this build reads formats %d to %d",
			vfs.ErrVersion, order.Uint32(raw), oldestFormat, formatVersion)
	}
	if _, err := binary.Decode(raw, order, &h); err != nil {
		return h, damaged("the header is missing").error
	}
	h.Version = formatVersion
	return h, nil
}
