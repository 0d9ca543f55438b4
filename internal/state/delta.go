package state

import (
	"bytes"
	"errors"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Delta takes a partial file from one milestone to a later one. It is a protobuf message, whose
// fields are a head, and any number of changes of keys and of common entries, each in their order.
type Delta struct {
	DeltaHead
	// Epochs are the file's afterwards, if they change.
	Epochs  []epoch.Epoch
	encoded []byte
}

// A DeltaHead says what a delta is, and where it leads.
type DeltaHead struct {
	Milestone
	Kind DeltaKind
	// Piece counts the parts of a file that came before.
	Piece uint64
	// Audited says that a DeltaHash for this milestone will follow.
	Audited bool
	Hash    uint64
}

// A DeltaKind is part of the protocol between replicas.
type DeltaKind uint8

const (
	DeltaNext    DeltaKind = iota // it follows the one before, and no milestone was left out
	DeltaLeap                     // it may pass over milestones that were meant to be sent
	DeltaPiece                    // it is part of a new file
	DeltaEndFile                  // it is the last part
	DeltaHash                     // it changes nothing, and has the [HashWithin] of an earlier milestone
)

// The fields of a delta.
const (
	deltaIndex = iota + 1
	deltaTerm
	deltaRevision
	deltaFloor
	deltaSum
	deltaRevisedAt
	deltaRevisedSum
	deltaJob
	deltaKind
	deltaPiece
	deltaAudited
	deltaHash
	deltaChange
	deltaCommon
)

// The fields of a change or a common entry.
const (
	itemKey = iota + 1
	itemValue
	itemRevision
	itemPlace
	itemNumber
	itemCreated
	itemLease
	itemBucket
	// itemShared is 1 if the upstream stores the value as a difference, which shows that it may be compared with the last.
	itemShared
)

var errBadDelta = errors.New("malformed delta")

// Append adds the head to a delta.
func (h *DeltaHead) Append(b []byte) []byte {
	fields := [...]uint64{
		deltaIndex: h.Index, deltaTerm: h.Term, deltaRevision: uint64(h.Revision), deltaFloor: uint64(h.Floor), deltaSum: uint64(h.Sum),
		deltaRevisedAt: h.RevisedAt, deltaRevisedSum: uint64(h.RevisedSum), deltaJob: h.Job, deltaKind: uint64(h.Kind),
		deltaPiece: h.Piece, deltaHash: h.Hash,
	}
	if h.Audited {
		fields[deltaAudited] = 1
	}
	return schema.AppendUintFields(b, fields[:])
}

// An item is a change or a common entry, with its varints by the numbers of their fields.
type item struct {
	key, value []byte
	numbers    [itemShared + 1]uint64
}

func (i *item) append(b []byte, field byte) []byte {
	var scratch [96]byte
	head := schema.AppendInt(append(schema.AppendUintFields(scratch[:0], i.numbers[:]), itemKey<<3|schema.BytesType), int64(len(i.key)))
	valueHead := head[len(head):]
	if i.value != nil {
		valueHead = schema.AppendInt(append(valueHead, itemValue<<3|schema.BytesType), int64(len(i.value)))
	}
	b = schema.AppendInt(append(b, field<<3|schema.BytesType), int64(len(head)+len(i.key)+len(valueHead)+len(i.value)))
	return append(append(append(append(b, head...), i.key...), valueHead...), i.value...)
}

func (i *item) decode(encoded []byte) error {
	*i = item{}
	f := schema.Fields{Rest: encoded}
	for f.Next() {
		switch {
		case f.Number == itemKey:
			i.key = f.Bytes
		case f.Number == itemValue:
			i.value = f.Bytes
		case int(f.Number) < len(i.numbers):
			i.numbers[f.Number] = f.Uint
		}
	}
	if f.Bad || len(i.key) == 0 || len(i.key) > backend.MaxKeySize {
		return errBadDelta
	}
	return nil
}

func (v *version) appendToDelta(b []byte) []byte {
	i := item{key: v.key, value: v.value, numbers: [...]uint64{
		itemRevision: uint64(v.at.revision), itemPlace: uint64(v.at.sub), itemNumber: uint64(v.number),
		itemCreated: uint64(v.created), itemLease: uint64(v.lease), itemShared: 0,
	}}
	if v.form == recordDifference {
		i.numbers[itemShared] = 1
	}
	return i.append(b, deltaChange)
}

// AppendToDelta adds the event's change to a delta.
func (e Event) AppendToDelta(b []byte) []byte {
	kv := e.Kv
	v := version{key: kv.Key, value: kv.Value, at: locator{kv.ModRevision, e.Place}, number: kv.Version, created: kv.CreateRevision, lease: kv.Lease}
	v.form = e.form
	return v.appendToDelta(b)
}

// AppendToDelta adds the entry to a delta.
func (e CommonEntry) AppendToDelta(b []byte) []byte {
	i := item{key: e.Key, value: e.Value}
	i.numbers[itemBucket] = uint64(e.Bucket)
	return i.append(b, deltaCommon)
}

// DecodeDelta reads the head, and keeps encoded.
func DecodeDelta(encoded []byte) (Delta, error) {
	d, f := Delta{encoded: encoded}, schema.Fields{Rest: encoded}
	var n [deltaHash + 1]uint64
	var i item
	for f.Next() {
		if int(f.Number) < len(n) {
			n[f.Number] = f.Uint
		} else if f.Number == deltaCommon && i.decode(f.Bytes) == nil && i.numbers[itemBucket] == uint64(schema.MetaBucket) && bytes.Equal(i.key, schema.EpochsKey) {
			history, err := epoch.Decode(i.value)
			if d.Epochs = history.Epochs; err != nil {
				return Delta{}, err
			}
		}
	}
	if f.Bad || n[deltaKind] > uint64(DeltaHash) {
		return Delta{}, errBadDelta
	}
	d.DeltaHead = DeltaHead{Kind: DeltaKind(n[deltaKind]), Piece: n[deltaPiece], Audited: n[deltaAudited] != 0, Hash: n[deltaHash], Milestone: Milestone{
		Mark: backend.Mark{Index: n[deltaIndex], Term: n[deltaTerm], Revision: int64(n[deltaRevision]), Floor: int64(n[deltaFloor])},
		Sum:  epoch.Digest(n[deltaSum]), RevisedAt: n[deltaRevisedAt], RevisedSum: epoch.Digest(n[deltaRevisedSum]), Job: n[deltaJob],
	}}
	return d, nil
}

// Apply writes the delta to a batch of a partial file, and sets its mark. It keeps none of the delta's bytes.
func (d *Delta) Apply(b *backend.Batch) (fx Effects, _ error) {
	before, err := MilestoneOf(b)
	if err != nil {
		return fx, err
	}
	fx.EventsFrom, fx.JobChanged = before.Revision+1, d.Job != before.Job
	w := changeWriter{batch: b, floor: d.Floor, next: locator{revision: fx.EventsFrom}}
	var i item
	for f := (schema.Fields{Rest: d.encoded}); err == nil && f.Next(); {
		if f.Number != deltaChange && f.Number != deltaCommon {
			continue
		}
		switch err = i.decode(f.Bytes); {
		case err != nil:
		case f.Number == deltaChange:
			err = d.applyChange(&w, &i, &fx)
		default:
			err = applyCommon(b, CommonEntry{backend.Bucket(i.numbers[itemBucket]), bytes.Clone(i.key), bytes.Clone(i.value)}, &fx)
		}
	}
	w.storeBases()
	if d.Kind != DeltaPiece {
		d.arrive(b)
	}
	return fx, err
}

func (d *Delta) applyChange(w *changeWriter, i *item, fx *Effects) error {
	v := version{
		key: i.key, value: i.value, at: locator{int64(i.numbers[itemRevision]), uint32(i.numbers[itemPlace])},
		number: int64(i.numbers[itemNumber]), created: int64(i.numbers[itemCreated]), lease: int64(i.numbers[itemLease]),
	}
	if v.at.before(w.next) || v.at.revision > d.Revision {
		return errBadDelta
	}
	previous, err := w.write(&v, i.numbers[itemShared] != 0)
	if err == nil && d.Kind <= DeltaLeap {
		fx.Events = append(fx.Events, newEvent(&v, previous))
	}
	return err
}

func applyCommon(b *backend.Batch, e CommonEntry, fx *Effects) (err error) {
	switch {
	case !isCommon(e.Bucket, e.Key):
		return errBadDelta
	case e.Value == nil:
		b.Delete(e.Bucket, e.Key)
	default:
		b.Put(e.Bucket, e.Key, e.Value)
	}
	switch {
	case e.Bucket != schema.MetaBucket:
	case auth.IsSettings(e.Key):
		fx.AuthChanged, fx.Recheck = true, []auth.Subject{{}}
	case quota.IsRate(e.Key):
		fx.RatesChanged = true
	case bytes.Equal(e.Key, migrationKey):
		fx.MigrationChanged = true
	case bytes.Equal(e.Key, schema.ClusterVersionKey):
		fx.Version, err = ClusterVersion(b)
	}
	return err
}

// arrive records that a partial file has reached the milestone. Its open page of digests has only that one.
func (m Milestone) arrive(b *backend.Batch) {
	b.Put(schema.MetaBucket, schema.MilestoneKey, (&DeltaHead{Milestone: m}).Append(nil))
	digestPage{last: m.Index, revision: m.Revision, sums: appendSum(nil, m.Sum)}.store(b, schema.DigestKey)
	b.SetMark(m.Mark)
}
