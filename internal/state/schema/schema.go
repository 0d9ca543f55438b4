// Package schema is what the parts of the state machine share: the buckets of
// the file, the encoding of their entries, and ranges of keys.
package schema

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// The numbers are stored in the file.
const (
	MetaBucket                     = backend.Settings // the single entries below
	IndexBucket     backend.Bucket = 1                // key -> its newest version, without the value; see version.weight
	RecordBucket                   = backend.Records  // locator -> one version of a key
	LeaseBucket     backend.Bucket = 3                // lease ID -> TTL and last renewal
	LeaseKeysBucket backend.Bucket = 4                // lease ID, key -> nothing
	UserBucket      backend.Bucket = 5                // name -> user
	RoleBucket      backend.Bucket = 6                // name -> role
	SessionBucket   backend.Bucket = 7                // log index of a login -> its session
)

// PlainBuckets are all but the two that hold keys and their history.
var PlainBuckets = []backend.Bucket{MetaBucket, LeaseBucket, LeaseKeysBucket, UserBucket, RoleBucket, SessionBucket}

// Keys of MetaBucket. Package auth has more.
var (
	ClusterKey        = []byte("cluster")
	ClusterVersionKey = []byte("version") // absent at the first version
	MembersKey        = []byte("members")
	UnmarkedKey       = []byte("unmarked") // present after a change of members at the third version
	EpochsKey         = []byte("epochs")   // present from the fourth version on
	FormerKey         = []byte("former")   // likewise
	DigestKey         = []byte("digest")   // likewise
	ChoiceKey         = []byte("choice")   // present once an operator has chosen between histories
	AlarmsKey         = []byte("alarms")
	CompactedKey      = []byte("compacted") // present once there has been a compaction at revision 0
	JobKey            = []byte("job")       // these three are present while there is a job
	JobCursorKey      = []byte("jobcursor")
	JobTalliesKey     = []byte("jobtallies")
	SweepKey          = []byte("sweep")    // belongs to one file; not replicated
	PrefixesKey       = []byte("prefixes") // these two are present in a partial file
	MilestoneKey      = []byte("milestone")
)

// ClosedDigests are the keys of MetaBucket that hold the digests before those in DigestKey.
// When they go depends on a replica's sweep, so they are not hashed.
var ClosedDigests = Span{From: []byte("~digests/"), To: []byte("~digests0")}

// ContenderCalls are the keys of MetaBucket that list the Lock and Campaign calls on a key.
var ContenderCalls = Span{From: []byte("~calls/"), To: []byte("~calls0")}

// OldEpochs are the keys of MetaBucket that say where each epoch ended which EpochsKey has dropped, from the fifth version on.
var OldEpochs = Span{From: []byte("~epochs/"), To: []byte("~epochs0")}

// Replies are the keys of MetaBucket that hold the outcomes of writes with IDs, from the sixth version on.
var Replies = Span{From: []byte("~replies/"), To: []byte("~replies0")}

// MaxKeyBytes limits keys and the names of users and roles.
// It leaves room under backend.MaxKeySize, as some buckets put a prefix before them.
const MaxKeyBytes = 32_000

// Refusals that any part of the state can give.
var (
	ErrKeyTooLong     = status.Errorf(codes.InvalidArgument, "swapline: a key or name may have at most %d bytes", MaxKeyBytes)
	ErrMalformed      = status.Error(codes.InvalidArgument, "swapline: malformed command")
	ErrUnknownRequest = status.Error(codes.InvalidArgument, "swapline: unknown kind of request")
)

// Damaged returns the error for an entry that cannot be right.
func Damaged(what string) error {
	return fmt.Errorf("%w: %s", vfs.ErrDamaged, what)
}

// A Decoder reads fields from stored or received bytes. After a field that
// does not fit, Bad is set and all further fields are zero.
type Decoder struct {
	Rest []byte
	Bad  bool
}

// Uint reads a varint.
func (d *Decoder) Uint() uint64 {
	v, n := binary.Uvarint(d.Rest)
	if n <= 0 {
		d.Rest, d.Bad = nil, true
		return 0
	}
	d.Rest = d.Rest[n:]
	return v
}

// Int reads what AppendInt wrote.
func (d *Decoder) Int() int64 { return int64(d.Uint()) }

// Take reads n bytes.
func (d *Decoder) Take(n uint64) []byte {
	if n > uint64(len(d.Rest)) {
		d.Rest, d.Bad = nil, true
		return nil
	}
	field := d.Rest[:n:n]
	d.Rest = d.Rest[n:]
	return field
}

// Bytes reads what AppendBytes wrote.
func (d *Decoder) Bytes() []byte { return d.Take(d.Uint()) }

// AppendInt encodes a number as a varint.
func AppendInt(b []byte, v int64) []byte { return binary.AppendUvarint(b, uint64(v)) }

// AppendBytes encodes a field after its length.
func AppendBytes[T string | []byte](b []byte, field T) []byte {
	return append(AppendInt(b, int64(len(field))), field...)
}

// Scan is Reader.Scan for a visitor that can fail.
func Scan(r backend.Reader, b backend.Bucket, s Span, visit func(key, value []byte) (more bool, err error)) error {
	var visitErr error
	err := r.Scan(b, s.From, s.To, func(key, value []byte) (more bool) {
		more, visitErr = visit(key, value)
		return more && visitErr == nil
	})
	if err != nil {
		return err
	}
	return visitErr
}
