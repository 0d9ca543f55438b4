package state

import (
	"cmp"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/storage/backend"
)

// An Event is one change of one key. It has no PrevKv (see [Previous]) and must
// not be modified. Unless [History] lent it, it does not depend on any view.
type Event struct {
	*mvccpb.Event
	previous locator
	// skimmed is set if [Skim] has lent it.
	skimmed *skimmed
	undo    *undo
	// Place orders the events of one revision, in every file. It is zero in one that came from a peer.
	Place uint32
	form  recordForm
}

// An undo gives a put's previous version from the put itself. The applier had that at hand, and it saves two reads.
type undo struct {
	lease      int64
	difference []byte
}

// undone makes v the version before an event that has an undo. Its value goes into a window, unless that is nil.
func (e Event) undone(v *version, w *window) error {
	kv := e.Kv
	*v = version{key: kv.Key, at: e.previous, number: kv.Version - 1, created: kv.CreateRevision, lease: e.undo.lease}
	return v.setValue(kv.Value, e.undo.difference, w)
}

// newEvent describes v, sharing its key and value.
func newEvent(v *version, previous locator) Event {
	both := new(struct {
		event mvccpb.Event
		kv    mvccpb.KeyValue
	})
	both.event.Kv = &both.kv
	e := Event{Event: &both.event}
	e.describe(v, previous)
	return e
}

func (e *Event) describe(v *version, previous locator) {
	e.Type, e.Kv.Value, e.previous, e.Place = mvccpb.Event_PUT, nil, previous, v.at.sub
	e.form = v.form
	if v.describe(e.Kv); !v.live() {
		e.Type = mvccpb.Event_DELETE
	}
}

// History lends the events of the revisions [from, end) to visit, in order, until
// it returns false. It must copy whatever it keeps of one.
// A start below the compaction floor gives rpctypes.ErrGRPCCompacted.
func History(r backend.Reader, from, end int64, visit func(Event) bool) error {
	return history(r, locator{revision: from}, end, visit)
}

// Skim is History for a visitor that passes over most events. One may lack its value until an [EventEncoder] takes it,
// since a value that is stored as a difference takes a read of its own.
func Skim(r backend.Reader, from, end int64, visit func(Event) bool) error {
	return skimHistory(r, locator{revision: from}, end, func(e Event) (bool, error) { return visit(e), nil })
}

// skimmed is where a lent event comes from.
type skimmed struct {
	keyspace
	version *version
}

// complete gives an event its value, if it lacks that.
func (e Event) complete() error {
	s := e.skimmed
	if s == nil || s.version.loaded {
		return nil
	}
	err := s.expand(s.version)
	s.version.describe(e.Kv)
	return err
}

// RestOfRevision is History for the events of one revision, from a place on.
func RestOfRevision(r backend.Reader, revision int64, place uint32, visit func(Event) bool) error {
	return history(r, locator{revision, place}, revision+1, visit)
}

func history(r backend.Reader, from locator, end int64, visit func(Event) bool) error {
	return skimHistory(r, from, end, func(e Event) (bool, error) {
		if err := e.complete(); err != nil {
			return false, err
		}
		return visit(e), nil
	})
}

func skimHistory(r backend.Reader, from locator, end int64, visit func(Event) (more bool, err error)) error {
	k := keyspaceOf(r)
	if from.revision < k.floor {
		return rpctypes.ErrGRPCCompacted
	}
	lent := newEvent(&version{}, locator{})
	k.window = new(window)
	lent.skimmed = &skimmed{keyspace: k}
	return k.skim(locator{max(from.revision, 0), from.sub}, func(v *version) (bool, error) {
		if v.at.revision >= end {
			return false, nil
		}
		lent.describe(v, v.previous())
		lent.skimmed.version = v
		return visit(lent)
	})
}

// Previous returns the event's key as it was one revision earlier, or nil if
// the event created it or that revision is compacted. r must have reached the
// event's revision, but may be any later view of any file.
func Previous(r backend.Reader, e Event) (*mvccpb.KeyValue, error) {
	var v version
	if err := keyspaceOf(r).readPrevious(&v, e, nil); err != nil || !v.live() {
		return nil, err
	}
	return v.keyValue(), nil
}

// readPrevious leaves v not live if there is none. It may use scratch, which must last as long as v.
func (k keyspace) readPrevious(v *version, e Event, scratch []byte) (err error) {
	switch before := e.Kv.ModRevision - 1; {
	case e.IsCreate() || before < k.floor:
		*v = version{}
	case e.undo != nil:
		err = e.undone(v, k.window)
	case e.previous.revision != 0 && e.previous.revision <= before:
		err = k.read(v, e.previous.append(scratch))
	default:
		if *v, err = k.get(e.Kv.Key, before); err == nil && v.live() {
			err = k.load(v)
		}
	}
	return err
}

// The numbers of WatchResponse.Events, and of an Event's fields.
const (
	EventsField = 11

	EventTypeField, EventKVField, EventPreviousField = 1, 2, 3
)

// An EventEncoder writes events as they appear inside a WatchResponse, with no allocation. The zero value is ready for use.
type EventEncoder struct {
	// ReferUpTo, unless it is zero, is a revision whose live versions are sent as referrals: see referral.go.
	ReferUpTo int64

	kind          mvccpb.Event_EventType
	now, previous version
	referral      []byte // in place of previous, or nil
	size          int

	window  window // holds previous
	scratch [locatorBytes]byte
}

// Measure takes an event, with what [Previous] gives if r is not nil, and returns how many bytes Append will add.
func (c *EventEncoder) Measure(e Event, r backend.Reader) (size int, err error) {
	const tag = 1
	unread := e.complete()
	kv := e.Kv
	c.now = version{key: kv.Key, at: locator{revision: kv.ModRevision}, number: kv.Version, created: kv.CreateRevision, lease: kv.Lease, value: kv.Value}
	c.kind, c.previous.number, c.size = e.Type, 0, tag+protowire.SizeBytes(keyValueSize(&c.now, len(kv.Value)))
	if c.kind != mvccpb.Event_PUT {
		c.size += tag + protowire.SizeVarint(uint64(c.kind))
	}
	c.referral = nil
	switch {
	case r == nil:
	case e.replacesLiveAt(c.ReferUpTo) && kv.ModRevision > r.Mark().Floor:
		c.referral = e.previous.append(c.scratch[:0])
		c.size += tag + protowire.SizeBytes(locatorBytes)
	default:
		k := keyspaceOf(r)
		k.window = &c.window
		if err = k.readPrevious(&c.previous, e, c.scratch[:0]); err != nil {
			c.previous.number = 0
		}
	}
	if c.previous.live() {
		c.size += tag + protowire.SizeBytes(keyValueSize(&c.previous, len(c.previous.value)))
	}
	return tag + protowire.SizeBytes(c.size), cmp.Or(unread, err)
}

// Append adds the event that was measured last, which must still be valid.
func (c *EventEncoder) Append(b []byte) []byte {
	b = protowire.AppendVarint(protowire.AppendTag(b, EventsField, protowire.BytesType), uint64(c.size))
	b = appendVersion(appendField(b, EventTypeField, int64(c.kind)), EventKVField, &c.now)
	if c.previous.live() {
		b = appendVersion(b, EventPreviousField, &c.previous)
	}
	if c.Refers() {
		b = protowire.AppendBytes(protowire.AppendTag(b, EventReferralField, protowire.BytesType), c.referral)
	}
	return b
}

// Refers reports whether the event that was measured last has a referral.
func (c *EventEncoder) Refers() bool { return c.referral != nil }
