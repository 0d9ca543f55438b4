package state

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/backend"
)

// An Event is one change of one key. It has no PrevKv (see [Previous]), does
// not depend on any view, and must not be modified.
type Event struct {
	*mvccpb.Event
	previous locator
}

// newEvent describes v, sharing its key and value.
func newEvent(v *version, previous locator) Event {
	both := new(struct {
		event mvccpb.Event
		kv    mvccpb.KeyValue
	})
	v.describe(&both.kv)
	both.event.Kv = &both.kv
	if !v.live() {
		both.event.Type = mvccpb.Event_DELETE
	}
	return Event{&both.event, previous}
}

// History visits the events of the revisions [from, end), in order, until visit
// returns false. Each key is offered to match, which must not keep it, and only
// if it matches is the event copied and visited.
// A start below the compaction floor gives rpctypes.ErrGRPCCompacted.
func History(r backend.Reader, from, end int64, match func(key []byte) bool, visit func(Event) bool) error {
	k := keyspaceOf(r)
	if from < k.floor {
		return rpctypes.ErrGRPCCompacted
	}
	return k.records(locator{revision: max(from, 0)}, func(v *version) (bool, error) {
		if v.at.revision >= end || !match(v.key) {
			return v.at.revision < end, nil
		}
		v.own(make([]byte, v.size()))
		return visit(newEvent(v, v.previous())), nil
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
