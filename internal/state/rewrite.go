package state

// A compare-and-swap that changes little of its value goes to the log as a rewrite, which has only the difference.
// If its comparison holds, every replica has the value that this is from. If not, none needs the new one.
// So a rewrite does just what the whole command would, however each replica has stored the old value.
//
// Its body is the key (bytes); the revision that it compares, its lease and its flags (varints);
// the new value's CRC-32C (4 bytes, little-endian); and the difference.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The flags of a rewrite.
const (
	returnsPrevious = 1 << iota
	readsOnFailure
	allRewriteFlags = 1<<iota - 1
)

// ErrOtherValue refuses a rewrite that was made from another value than the key has at that revision, by a replica
// whose file is wrong or of another history. It had no effect, and the whole command can be sent. No client sees it.
var ErrOtherValue = status.Error(codes.Aborted, "swapline: the difference is from another value")

// RefusesRewrite reports whether a rewrite has failed without effect, where the whole command may not.
// The leader can apply the raise of the cluster's version later than the replica that made it.
func RefusesRewrite(err error) bool {
	return errors.Is(err, ErrOtherValue) || errors.Is(err, ErrNotUpgraded)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A sentDifference is what a rewrite has in place of its value.
type sentDifference struct {
	// from is the revision of the old value, and never zero.
	from     int64
	checksum uint32
	encoded  []byte
}

func (s sentDifference) present() bool { return s.from != 0 }

func (s sentDifference) isFrom(v *version) bool { return v.live() && v.at.revision == s.from }

// expand returns the new value, in new memory, or nil if the difference is from another.
func (s sentDifference) expand(old []byte) []byte {
	value, err := difference.Expand([]byte{}, old, s.encoded)
	if err != nil || crc32.Checksum(value, castagnoli) != s.checksum {
		return nil
	}
	return slices.Clip(value)
}

// A rewrite is the body of a kindRewrite. Its slices point into the command.
type rewrite struct {
	key   []byte
	lease int64
	flags uint64
	sent  sentDifference
}

func (r *rewrite) append(b []byte) []byte {
	b = schema.AppendBytes(b, r.key)
	for _, number := range [...]int64{r.sent.from, r.lease, int64(r.flags)} {
		b = schema.AppendInt(b, number)
	}
	return append(binary.LittleEndian.AppendUint32(b, r.sent.checksum), r.sent.encoded...)
}

func decodeRewrite(body []byte) (r rewrite, ok bool) {
	d := schema.Decoder{Rest: body}
	r.key = d.Bytes()
	r.sent.from, r.lease, r.flags = d.Int(), d.Int(), d.Uint()
	checksum := d.Take(crc32.Size)
	if d.Bad || r.sent.from <= 0 || r.flags > allRewriteFlags || difference.Length(d.Rest) > difference.MostBytes {
		return rewrite{}, false
	}
	r.sent.checksum, r.sent.encoded = binary.LittleEndian.Uint32(checksum), d.Rest
	return r, true
}

// decodeRewrite makes the decoder's transaction the one that a rewrite stands for, with no value yet.
func (d *requestDecoder) decodeRewrite(body []byte) bool {
	r, ok := decodeRewrite(body)
	c, put := d.comparisons.next(), d.puts.next()
	c.modified.ModRevision = r.sent.from
	c.compare = pb.Compare{Key: r.key, Target: pb.Compare_MOD, TargetUnion: &c.modified}
	put.decode(nil)
	put.request.Key, put.request.Lease, put.request.PrevKv = r.key, r.lease, r.flags&returnsPrevious != 0

	t := &d.txn
	t.Compare, t.Success, t.Failure = append(t.Compare[:0], &c.compare), append(t.Success[:0], &put.op), t.Failure[:0]
	if r.flags&readsOnFailure != 0 {
		read := d.ranges.next()
		read.decode(nil)
		read.request.Key = r.key
		t.Failure = append(t.Failure, &read.op)
	}
	d.sent = r.sent
	return ok
}

// solePut returns the put that is all that a transaction does if it succeeds, or nil.
func solePut(t *pb.TxnRequest) *pb.PutRequest {
	if len(t.Success) != 1 {
		return nil
	}
	return t.Success[0].GetRequestPut()
}

// rewriteOf is the inverse of decodeRewrite, for a transaction that the decoder has made.
// It reports whether a rewrite can stand for that.
func rewriteOf(t *pb.TxnRequest) (r rewrite, ok bool) {
	put := solePut(t)
	if put == nil || put.IgnoreValue || put.IgnoreLease || len(t.Compare) != 1 || len(t.Failure) > 1 {
		return rewrite{}, false
	}
	c := t.Compare[0]
	if c.Target != pb.Compare_MOD || c.Result != pb.Compare_EQUAL || len(c.RangeEnd) > 0 || !bytes.Equal(c.Key, put.Key) {
		return rewrite{}, false
	}
	r = rewrite{key: put.Key, lease: put.Lease, sent: sentDifference{from: c.GetModRevision()}}
	if put.PrevKv {
		r.flags |= returnsPrevious
	}
	if len(t.Failure) == 1 {
		read := t.Failure[0].GetRequestRange()
		if read == nil || len(read.RangeEnd) > 0 || !bytes.Equal(read.Key, put.Key) {
			return rewrite{}, false
		}
		r.flags |= readsOnFailure
	}
	return r, r.sent.from > 0
}

// expandRewrite gives a rewrite's put its value, if the comparison is going to hold.
func (u *update) expandRewrite(put *pb.PutRequest) error {
	u.limit = 0 // it is short by any rule, and cannot be a job
	old, err := u.get(put.Key, u.revision)
	if err != nil || !u.sent.isFrom(&old) {
		return err
	}
	d := u.findDraft(put)
	if d == nil {
		d = u.beginDraft(put, nil)
		u.drafts = u.ownDraft[:]
	}
	if err := u.settleDraft(d, &old); err != nil {
		return err
	}
	if d.misfit {
		return ErrOtherValue
	}
	put.Value = d.value
	return nil
}

// WholeBytes returns about how long the command is with its value, if it is a rewrite.
func (c Command) WholeBytes() int {
	if c.kind() != kindRewrite {
		return len(c)
	}
	e, _ := c.openBody() // a malformed one has no value
	return len(c) + e.expandedBytes()
}

func (e *envelope) expandedBytes() int {
	r, ok := decodeRewrite(e.rewrite)
	if !ok {
		return 0
	}
	return difference.Length(r.sent.encoded)
}

// MayBeRewrite is the part of [Command.AsRewrite] that takes no time.
func (c Command) MayBeRewrite() bool {
	if c.kind() != kindTxn || len(c) <= difference.LeastBytes {
		return false
	}
	return c[2] == flagGrows || c[2] == flagGrows|flagID && c.HasID()
}

// AsRewrite returns the rewrite that can stand for the command, or nil unless that is much shorter.
// r may be any state of the cluster, however old, and may fail. The command must not be stamped yet.
func (c Command) AsRewrite(r backend.Reader) Command {
	if !c.MayBeRewrite() {
		return nil
	}
	e, err := c.openBody()
	if err != nil {
		return nil
	}
	decoder := decoders.Get().(*requestDecoder)
	defer decoders.Put(decoder)
	if _, ok := decoder.usual(&e); !ok {
		return nil
	}
	shorter, ok := rewriteOf(&decoder.txn)
	if !ok {
		return nil
	}
	value := solePut(&decoder.txn).Value
	if !difference.Promising(value) {
		return nil
	}
	p := shorter.predecessorIn(r, c)
	if p == nil {
		return nil
	}
	defer p.release()
	p.runs = difference.Common(p.runs[:0], p.value, value)
	if 2*p.runs.Bytes() < len(value) {
		return nil
	}
	p.scratch = p.runs.Bound(len(value)).Append(p.scratch[:0], value)
	shorter.sent.checksum, shorter.sent.encoded = crc32.Checksum(value, castagnoli), p.scratch

	const numbers = 4*binary.MaxVarintLen64 + crc32.Size
	head := c[:len(c)-len(e.body)]
	made := append(make(Command, 0, len(head)+len(shorter.key)+numbers+len(p.scratch)), head...)
	made[0], made[1] = byte(kindRewrite.since()), byte(kindRewrite)
	return shorter.append(made)
}

// predecessorIn returns the loaded version that the rewrite for a command replaces, or nil if the two may not be
// compared. A rewrite's length shows how much they have in common, so rule 4 of form.go holds here too.
func (w *rewrite) predecessorIn(r backend.Reader, c Command) *predecessor {
	k := keyspaceOf(r)
	old, err := k.newest(w.key)
	if err != nil || !w.sent.isFrom(&old) || !old.comparable() || old.at.revision > k.revision {
		return nil
	}
	if rules, err := schema.RulesOf(r); err != nil || !rules.Differences {
		return nil
	}
	e, _ := c.open() // it has been opened before
	if caller, err := auth.Identify(r, e.credential); err != nil || caller.MayRead(w.key, nil) != nil {
		return nil
	}
	p := borrowPredecessor(&old)
	if p.fetch(k) != nil || !difference.Promising(p.value) {
		p.release()
		return nil
	}
	return p
}
