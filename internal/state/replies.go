package state

// The table of replies makes a write with an ID safe to send twice: see package clientwire.
//
// It has one entry for each slot, with the outcome of the slot's last write. A busy client reuses a few
// slots, so its writes replace each other in the overlay and hardly reach the file.
//
//  1. A write is applied only if its slot shows that it has not been: by a lower number, or by having no entry
//     although none that was written since the ID's anchor can have been pruned.
//  2. A refusal is an outcome too. Otherwise a late copy could be applied after its client was told of the refusal.
//  3. Rights are checked before the table is, and an outcome goes only to the user who made the write. A copy can
//     come under another name, as when authentication is switched. So the user is in the entry, and not in its key.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// IDsSince is the cluster version that brought [Command.WithID].
const IDsSince = compat.Sixth

// Every replica must agree on these.
const (
	// keptEntries is for how many log entries a slot is kept after its last write: 90 s at 90,000 a second.
	keptEntries = 1 << 23
	// prunedSample is how many slots are looked at for each new one. So about one in that many can be overdue.
	prunedSample = 4
	// slotKeyBytes of a hash follow the prefix in a slot's key.
	slotKeyBytes = 16
)

// jobSlotKey names the slot of the running job, if that has an ID. It comes before every slot.
var jobSlotKey = schema.Replies.From

func (k kind) takesID() bool {
	switch k {
	case kindPut, kindDeleteRange, kindTxn, kindBoundedTxn, kindManyOpsTxn, kindLeaseGrant, kindLeaseRevoke:
		return true
	}
	return false
}

// HasID reports whether the command was made by [Command.WithID]. Its first byte then has the version
// that brought IDs, and not that of its kind, so an older build knows that it cannot apply it.
func (c Command) HasID() bool {
	return len(c) >= commandPrefix && c[2]&flagID != 0 && c[0] == byte(IDsSince)
}

// WithID returns a copy of a write of keys, a grant or a revocation, with an encoded ID in the place of its secret.
// It returns any other command as it is.
func (c Command) WithID(id []byte) Command {
	if !c.kind().takesID() {
		return c
	}
	d := schema.Decoder{Rest: c[commandPrefix:]}
	d.Bytes() // the token
	d.Bytes() // the common name
	head := c[:len(c)-len(d.Rest)]
	d.Bytes() // the secret, which these kinds leave empty
	with := append(make(Command, 0, len(c)+len(id)), head...)
	with[0] = byte(IDsSince)
	with[2] |= flagID
	return append(schema.AppendBytes(with, id), d.Rest...)
}

// AnchorOf returns r's place in the log, or zero if the cluster takes no IDs.
func AnchorOf(r backend.Reader) (clientwire.Anchor, error) {
	version, err := ClusterVersion(r)
	if err != nil || version < IDsSince {
		return clientwire.Anchor{}, err
	}
	history, err := historyOf(r)
	return clientwire.Anchor{History: history, Index: r.Mark().Index}, err
}

// historyOf returns what an ID must have as its History. A restore, `accept` and a forced promotion change the
// cluster's ID, and `resume` makes a choice.
func historyOf(r backend.Reader) (uint64, error) {
	cluster, err := ClusterID(r)
	if err != nil {
		return 0, err
	}
	choice, err := LastChoice(r)
	return cluster ^ choice.ID, err
}

// scatter spreads consecutive numbers over the whole range, by Fibonacci hashing.
func scatter(n uint64) uint64 { return n * 0x9e3779b97f4a7c15 }

// slotKey is a hash, so that no client can choose its place.
func slotKey(id clientwire.ID) []byte {
	sum := sha256.Sum256(id.Slot[:])
	return slices.Concat(schema.Replies.From, sum[:slotKeyBytes])
}

// carryOutOnce is carryOut for a request with an ID.
func (u *update) carryOutOnce(req proto.Message, e envelope, result *Result) error {
	id, ok := clientwire.DecodeID(e.secret)
	if !ok {
		return schema.ErrMalformed
	}
	history, err := historyOf(u.r)
	if err != nil {
		return err
	}
	if id.History != history || id.Index >= u.index {
		return clientwire.ErrForgotten
	}
	key, user := slotKey(id), xxhash.Sum64String(u.caller.Name())
	last, found, err := loadSlot(u.r, key)
	switch {
	case err != nil:
		return err
	case found && id.Number == last.number && user == last.user:
		return settleFor(id.Repeat, u.replay(last, req, e, result))
	case found && id.Number <= last.number, !found && u.overdue(id.Index):
		return clientwire.ErrForgotten
	case !found:
		if err := u.admitSlot(id); err != nil {
			return err
		}
	}

	// What is stored must not depend on whether this replica wants the reply. These have the outcome left in the result.
	u.wantReply, u.replyReads = true, true
	err = u.carryOut(req, e, result)
	if errors.Is(err, ErrBehindJob) || errors.Is(err, ErrOtherValue) || err != nil && !isRefusal(err) {
		return err // the command is applied anew
	}
	next := slot{number: id.Number, index: u.index, user: user, kind: e.kind}
	next.store(u.batch, key, result, u.revision, err)
	if result.BeganJob() {
		u.batch.Put(schema.MetaBucket, jobSlotKey, id.Append(slices.Clone(key)))
	}
	return settleFor(id.Repeat, err)
}

// settleFor marks a refusal that the table has, for a client that may have sent other copies.
func settleFor(repeat bool, err error) error {
	if repeat && isRefusal(err) {
		return clientwire.Settle(err)
	}
	return err
}

// endJobWithID stores the outcome of the job that began at an index, if it has an ID.
// No copy of it has been looked up meanwhile, since each waits for the job's end.
func (u *update) endJobWithID(began uint64, result *Result) error {
	stored, err := u.r.Get(schema.MetaBucket, jobSlotKey)
	if stored == nil {
		return err
	}
	u.batch.Delete(schema.MetaBucket, jobSlotKey)
	key := stored[:min(len(stored), len(schema.Replies.From)+slotKeyBytes)]
	id, ok := clientwire.DecodeID(stored[len(key):])
	if !ok {
		return schema.Damaged("malformed ID of a job")
	}
	last, _, err := loadSlot(u.r, key)
	if last.index == began { // or else its client has given up, and gone on to a grant
		last.store(u.batch, bytes.Clone(key), result, u.revision, result.Err)
		result.Err = settleFor(id.Repeat, result.Err)
	}
	return err
}

// admitSlot is for an ID whose slot has no entry. It refuses one that may have had, and makes room for any other.
func (u *update) admitSlot(id clientwire.ID) error {
	forgotten, err := forgottenThrough(u.r)
	if err != nil {
		return err
	}
	if id.Index < forgotten {
		return clientwire.ErrForgotten
	}
	return u.pruneSlots()
}

// overdue reports whether a slot that was last written at an index may be pruned.
func (u *update) overdue(index uint64) bool { return u.index-index > keptEntries }

// pruneSlots deletes the overdue among a few slots. The index picks them, so the table needs no cursor and no count.
func (u *update) pruneSlots() error {
	from := binary.BigEndian.AppendUint64(slices.Clip(schema.Replies.From), scatter(u.index))
	return u.dropSlots(from, prunedSample, u.overdue)
}

// dropSlots looks at so many slots from a key on, and deletes those whose last write is old.
func (u *update) dropSlots(from []byte, count int, old func(index uint64) bool) error {
	var doomed [][]byte
	sample := schema.Span{From: from, To: schema.Replies.To}
	err := schema.Scan(u.r, schema.MetaBucket, sample, func(key, value []byte) (bool, error) {
		s, err := decodeSlot(value)
		if old(s.index) {
			doomed = append(doomed, bytes.Clone(key))
		}
		count--
		return count > 0, err
	})
	for _, key := range doomed {
		u.batch.Delete(schema.MetaBucket, key)
	}
	return err
}
