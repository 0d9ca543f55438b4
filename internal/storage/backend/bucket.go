package backend

import (
	"encoding/binary"
	"fmt"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A Bucket is a separate key space, from 0 to 7.
type Bucket uint8

// Settings is the bucket for the few entries that every command reads.
const Settings Bucket = 0

// Records is the bucket for the bulk of the data. Its keys have RecordKeySize
// bytes. Each is put only once, and must be above all before it.
const Records Bucket = 2

const (
	buckets = btree.Trees

	RecordKeySize = 12
	// MaxKeySize is the longest key. The shortest is one byte.
	MaxKeySize = 32 << 10
)

// recordID returns the ID of a record's key. A shorter key, as the start of a scan, ends in zeros.
func recordID(key []byte) btree.ID {
	var whole [RecordKeySize]byte
	copy(whole[:], key)
	return btree.ID{Major: binary.BigEndian.Uint64(whole[:]), Minor: binary.BigEndian.Uint32(whole[8:])}
}

func appendRecordKey(b []byte, id btree.ID) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, id.Major), id.Minor)
}

// addChange adds a change, which must follow the bucket's others in key order, to what a commit will store.
func addChange(batch *btree.Batch, b Bucket, c change) {
	if b == Records {
		batch.Records = append(batch.Records, btree.Record{ID: recordID(c.key), Data: c.value})
	} else {
		batch.Trees[b] = append(batch.Trees[b], btree.Change{Key: c.key, Value: c.value, Weight: c.weight, Replaced: c.replaced, Known: c.known})
	}
}

// A Mark says which state a view or a file holds. A blank file's is zero.
type Mark struct {
	Index, Term     uint64 // of the last log entry applied
	Revision, Floor int64  // the newest revision, and the compaction floor
}

func (m Mark) label() btree.Label {
	return btree.Label{m.Index, m.Term, uint64(m.Revision), uint64(m.Floor)}
}

func markOf(l btree.Label) Mark { return Mark{l[0], l[1], int64(l[2]), int64(l[3])} }

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", vfs.ErrDamaged, fmt.Sprintf(format, args...))
}
