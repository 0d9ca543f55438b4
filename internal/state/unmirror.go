package state

// A copy of a mirror starts no cluster by itself, since the etcd that it followed may still take writes.

import (
	"encoding/binary"
	"errors"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// uncopiedTTL, in seconds, is for a lease whose keys a mirror has copied, but not the lease itself.
const uncopiedTTL = 10

// ErrBeforeTheCut refuses to make a store of a copy of a mirror.
var ErrBeforeTheCut = errors.New("the data is from before a migration's cut, and would take writes beside etcd. " +
	"If the cut has been made since, this data lacks all later writes: use a later backup or disk, which may be a read replica's. " +
	"Otherwise, if etcd still serves, it has every write: start the replicas on empty data directories, and they copy it again. " +
	"If etcd has stopped for good, give `swapline snapshot restore` or `export` the backup or storage file, with --etcd-is-gone")

// RequireOwnStore refuses a copy of a mirror.
func RequireOwnStore(r backend.Reader) error { return refuseMirror(r, ErrBeforeTheCut) }

// Unmirror makes a copy of a mirror a store of its own, without a log. It leaves any other state alone.
func Unmirror(b *backend.Batch) error {
	if m, err := MigrationOf(b); !m.Mirrors() {
		return err
	}
	if err := dropMigration(b); err != nil {
		return err
	}
	storeAlarms(b, nil)
	uncopied, err := uncopiedLeases(b)
	for _, id := range uncopied {
		storeLease(b, LeaseChange{LeaseStamp: LeaseStamp{id, b.Mark().Index}, TTL: uncopiedTTL})
	}
	return err
}

// uncopiedLeases returns the leases that have keys and no record. A mirror gets keys by a watch, and leases by a later poll.
func uncopiedLeases(r backend.Reader) (ids []int64, err error) {
	var last int64
	err = schema.Scan(r, schema.LeaseKeysBucket, schema.Span{}, func(key, _ []byte) (bool, error) {
		if len(key) < leaseIDBytes {
			return false, schema.Damaged("malformed key of a lease")
		}
		id := int64(binary.BigEndian.Uint64(key))
		if id == last {
			return true, nil
		}
		l, err := findLease(r, id)
		if last = id; l.TTL == 0 {
			ids = append(ids, id)
		}
		return true, err
	})
	return ids, err
}
