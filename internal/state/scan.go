package state

import (
	"bytes"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ErrScanLost ends a scan whose next piece no view can give.
var ErrScanLost = status.Error(codes.Unavailable, "swapline: the reply was not read in time, and the state that it began on has been compacted")

// A Cursor is how far a scan has got: a range in key order that is read a piece
// at a time. It names a revision and no view, so any replica that has that revision can go on from it.
type Cursor struct {
	// Measure has the first piece find Left, Count and More for the whole range.
	Measure bool

	// Revision is the one whose keys are read, and Head the store's when the scan
	// began. They are zero before the first piece.
	Revision, Head int64
	// NextBytes is the least room in which the next piece gets any further.
	NextBytes int
	// Left is the size of the remaining pieces, if the scan is measured.
	Left int64
	Done bool
	// Count and More are the reply's, once the scan is measured or done.
	Count int64
	More  bool

	from             []byte
	passed, returned int64 // keys before from
}

// Summary returns the reply without its keys.
func (c *Cursor) Summary() *pb.RangeResponse {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: c.Head}, Count: c.Count, More: c.More}
}

// Append encodes c for another replica.
func (c *Cursor) Append(b []byte) []byte {
	for _, flag := range []bool{c.Measure, c.Done, c.More} {
		b = schema.AppendInt(b, int64(protowire.EncodeBool(flag)))
	}
	for _, n := range []int64{c.Revision, c.Head, int64(c.NextBytes), c.Left, c.Count, c.passed, c.returned} {
		b = schema.AppendInt(b, n)
	}
	return schema.AppendBytes(b, c.from)
}

var errMalformedCursor = errors.New("state: malformed cursor")

// DecodeCursor is the inverse of [Cursor.Append]. It keeps none of b.
func DecodeCursor(b []byte) (Cursor, error) {
	d := schema.Decoder{Rest: b}
	c := Cursor{
		Measure: d.Int() != 0, Done: d.Int() != 0, More: d.Int() != 0,
		Revision: d.Int(), Head: d.Int(), NextBytes: int(d.Int()), Left: d.Int(), Count: d.Int(),
		passed: d.Int(), returned: d.Int(), from: bytes.Clone(d.Bytes()),
	}
	if d.Bad {
		return Cursor{}, errMalformedCursor
	}
	return c, nil
}

// ValidateStream is [Validate] for the request of a RangeStream.
func ValidateStream(req *pb.RangeRequest) error {
	switch err := validateRange(req); {
	case err != nil:
		return err
	case !InKeyOrder(req):
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	case hasFilters(req):
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	return nil
}

// A Piece is some keys of a scan, and the cursor after them.
type Piece struct {
	// Keys is a RangeResponse with only its keys, encoded. So pieces can be joined.
	Keys []byte
	Cursor
}

// Room is the memory for reading one piece.
type Room struct {
	// Keys takes as many keys as fit in its capacity, which may be none.
	Keys []byte
	// Record is scratch space for reading records. One that is larger is allocated.
	Record []byte
}

// Scan reads the piece at a cursor. The first is authorised against r.
func (qr *Querier) Scan(ctx context.Context, r backend.Counter, c Credential, req *pb.RangeRequest, at Cursor, room Room) (Piece, error) {
	s := scanner{query: query{ctx: ctx, keyspace: keyspaceOf(r), lists: &qr.lists}, index: r, req: req, Cursor: at}
	s.window = &window{Window: backend.NewWindow(room.Record)}
	first := at.Revision == 0
	if first {
		if err := s.begin(c); err != nil {
			return Piece{}, err
		}
	} else if at.Head > s.revision || at.Revision < s.floor {
		return Piece{}, ErrScanLost
	}
	keys := room.Keys[:0]
	err := s.advance(func(v *version, size int) (fits bool, err error) {
		if len(keys)+size > cap(keys) {
			return false, nil
		}
		keys, err = s.appendKey(keys, v, size)
		return err == nil, err
	})
	if err == nil && at.Measure {
		if s.Left -= int64(len(keys)); first {
			err = s.measure()
		}
	}
	return Piece{keys, s.Cursor}, err
}

// A scanner moves a cursor through one view.
type scanner struct {
	query
	Cursor
	index backend.Counter
	req   *pb.RangeRequest
}

func (s *scanner) begin(c Credential) (err error) {
	if err := validateRange(s.req); err != nil {
		return err
	}
	if len(s.req.RangeEnd) > 0 && !InKeyOrder(s.req) { // one key is in every order
		return schema.ErrUnknownRequest
	}
	if err := mayQuery(s.r, c, s.req); err != nil {
		return err
	}
	s.Head, s.from = s.revision, s.req.Key
	s.Revision, err = s.resolve(s.req.Revision)
	return err
}

// appendKey reads a version's value, and adds it to a reply's keys. The index has given its encoded size.
func (s *scanner) appendKey(keys []byte, v *version, size int) ([]byte, error) {
	key, before := v.key, len(keys)
	if err := s.project(s.req, v); err != nil {
		return keys, err
	}
	if keys = appendKeyValue(keys, v); len(keys) != before+size || !bytes.Equal(key, v.key) {
		return keys, schema.Damaged("a record differs from its index entry")
	}
	return keys, nil
}

// measure adds up the rest of the scan from the index, which has each value's length.
func (s *scanner) measure() error {
	ahead := *s
	if s.Left = 0; s.Done {
		return nil
	}
	err := ahead.advance(func(_ *version, size int) (bool, error) {
		s.Left += int64(size)
		return true, nil
	})
	s.Count, s.More = ahead.Count, ahead.More
	return err
}

// advance offers take each key that the reply has, with its encoded size, until one does not fit.
func (s *scanner) advance(take func(v *version, size int) (fits bool, err error)) error {
	req, rest := s.req, schema.Span{From: s.from, To: schema.SpanOf(s.req.Key, s.req.RangeEnd).To}
	if req.CountOnly {
		return s.finish(rest)
	}
	var stoppedAt []byte
	limited := false
	err := s.eachSized(rest, func(v *version, valueBytes int) (bool, error) {
		if key := v.key; passesFilters(req, v) {
			if limited = req.Limit > 0 && s.returned == req.Limit; limited {
				stoppedAt = key
				return false, nil
			}
			if req.KeysOnly {
				valueBytes = 0
			}
			size := protowire.SizeTag(kvsField) + protowire.SizeBytes(keyValueSize(v, valueBytes))
			if fits, err := take(v, size); !fits {
				stoppedAt, s.NextBytes = key, size
				return false, err
			}
			s.returned++
		}
		s.passed++
		return true, nil
	})
	switch {
	case err != nil:
		return err
	case limited:
		s.More = true
		return s.finish(schema.Span{From: stoppedAt, To: rest.To})
	case stoppedAt == nil:
		s.Count, s.Done = s.passed, true
	}
	s.from = bytes.Clone(stoppedAt)
	return nil
}

// finish counts the keys that the reply leaves out.
func (s *scanner) finish(rest schema.Span) error {
	more, err := s.count(rest, s.Revision)
	s.Count, s.Done = s.passed+more, true
	return err
}

// eachSized is eachLive with the length of each value, which it does not load.
func (s *scanner) eachSized(rest schema.Span, visit func(v *version, valueBytes int) (more bool, err error)) (err error) {
	if rest.Empty() {
		return nil
	}
	expiring, err := s.expiringAt(s.Revision)
	if err != nil {
		return err
	}
	var v version
	scan := s.index.ScanWeights
	if s.mayPassDeleted(s.index, s.Revision) {
		scan = s.index.ScanWeighted
	}
	scanErr := scan(schema.IndexBucket, rest.From, rest.To, func(key, entry []byte, weight uint32) (more bool) {
		if err = v.decodeIndexEntry(key, entry); err == nil {
			err = s.rewind(&v, s.Revision)
		}
		if err == nil {
			err = s.step()
		}
		if v.expireWith(expiring, s.Revision); err != nil || !v.live() {
			return err == nil
		}
		if v.key = key; v.loaded {
			weight = v.weight()
		}
		more, err = visit(&v, int(weight)-len(key))
		return more && err == nil
	})
	if scanErr != nil {
		return scanErr
	}
	return err
}

// NewestBytes returns at least the length of a key and its value. It loads that only if a job has changed the key.
func NewestBytes(r backend.Counter, key []byte) (n int, err error) {
	var v version
	scanErr := r.ScanWeights(schema.IndexBucket, key, schema.SpanOf(key, nil).To, func(_, entry []byte, weight uint32) bool {
		n, err = int(weight), v.decodeIndexEntry(key, entry)
		return false
	})
	if k := keyspaceOf(r); err == nil && v.at.revision > k.revision {
		err = k.rewind(&v, k.revision)
		n = int(v.weight())
	}
	return n, errors.Join(scanErr, err)
}
