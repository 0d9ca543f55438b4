package state

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/storage/backend"
)

// An Event is one change of one key. It has no PrevKv (see [Previous]) and must
// not be modified. Unless [History] lent it, it does not depend on any view.
type Event struct {
	*mvccpb.Event
	previous locator
	// Place orders the events of one revision, in every file. It is zero in one that came from a peer.
	Place uint32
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

// RestOfRevision is History for the events of one revision, from a place on.
func RestOfRevision(r backend.Reader, revision int64, place uint32, visit func(Event) bool) error {
	return history(r, locator{revision, place}, revision+1, visit)
}

func history(r backend.Reader, from locator, end int64, visit func(Event) bool) error {
	k := keyspaceOf(r)
	if from.revision < k.floor {
		return rpctypes.ErrGRPCCompacted
	}
	lent := newEvent(&version{}, locator{})
	return k.records(locator{max(from.revision, 0), from.sub}, func(v *version) (bool, error) {
		lent.describe(v, v.previous())
		return v.at.revision < end && visit(lent), nil
	})
}

// Previous returns the event's key as it was one revision earlier, or nil if
// the event created it or that revision is compacted. r must have reached the
// event's revision, but may be any later view of any file.
func Previous(r backend.Reader, e Event) (*mvccpb.KeyValue, error) {
	k, before := keyspaceOf(r), e.Kv.ModRevision-1
	if e.IsCreate() || before < k.floor {
		return nil, nil
	}
	var v version
	var err error
	if e.previous.revision != 0 && e.previous.revision <= before {
		err = k.read(&v, e.previous.key())
	} else if v, err = k.get(e.Kv.Key, before); err == nil && v.live() {
		err = k.load(&v)
	}
	if err != nil || !v.live() {
		return nil, err
	}
	return v.keyValue(), nil
}
