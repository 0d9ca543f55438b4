package state

import (
	"encoding/binary"
	"fmt"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// The numbers are stored in the file.
const (
	metaBucket      backend.Bucket = 0               // the single entries below
	indexBucket     backend.Bucket = 1               // key -> its newest version, without the value; see version.weight
	recordBucket                   = backend.Records // locator -> one version of a key
	leaseBucket     backend.Bucket = 3               // lease ID -> TTL and last renewal
	leaseKeysBucket backend.Bucket = 4               // lease ID, key -> nothing
	userBucket      backend.Bucket = 5               // name -> user
	roleBucket      backend.Bucket = 6               // name -> role
)

// plainBuckets are all but the two that hold keys and their history.
var plainBuckets = []backend.Bucket{metaBucket, leaseBucket, leaseKeysBucket, userBucket, roleBucket, sessionBucket}

// Keys of metaBucket.
var (
	clusterKey        = []byte("cluster")
	clusterVersionKey = []byte("version") // absent at the first version
	membersKey        = []byte("members")
	alarmsKey         = []byte("alarms")
	authKey           = []byte("auth")
	compactedKey      = []byte("compacted") // present once there has been a compaction at revision 0
	sweepKey          = []byte("sweep")     // belongs to one file; not replicated
)

// MaxKeyBytes limits keys and the names of users and roles.
// It leaves room under backend.MaxKeySize, as some buckets put a prefix before them.
const MaxKeyBytes = 32_000

func damaged(what string) error {
	return fmt.Errorf("%w: %s", vfs.ErrDamaged, what)
}

// A decoder reads fields from stored or received bytes. After a field that
// does not fit, bad is set and all further fields are zero.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) int() int64 { return int64(d.uint()) }

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return nil
	}
	field := d.rest[:n:n]
	d.rest = d.rest[n:]
	return field
}

func (d *decoder) bytes() []byte { return d.take(d.uint()) }

func appendInt(b []byte, v int64) []byte { return binary.AppendUvarint(b, uint64(v)) }

func appendBytes[T string | []byte](b []byte, field T) []byte {
	return append(appendInt(b, int64(len(field))), field...)
}

// scan is Reader.Scan for a visitor that can fail.
func scan(r backend.Reader, b backend.Bucket, s span, visit func(key, value []byte) (more bool, err error)) error {
	var visitErr error
	err := r.Scan(b, s.from, s.to, func(key, value []byte) (more bool) {
		more, visitErr = visit(key, value)
		return more && visitErr == nil
	})
	if err != nil {
		return err
	}
	return visitErr
}
