package watch

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// eventsField is the number of WatchResponse.events on the wire.
const eventsField = 11

// An encoder writes events as they appear inside a WatchResponse, and keeps its first error.
type encoder struct {
	reader backend.Reader // holds the events' previous versions; nil if the events do
	whole  mvccpb.Event   // reused, to spare an allocation
	err    error
}

func (e *encoder) append(b []byte, event state.Event, withPrevious bool) []byte {
	e.whole.Type, e.whole.Kv, e.whole.PrevKv = event.Type, event.Kv, nil
	if withPrevious {
		e.whole.PrevKv = e.previous(event)
	}
	size := proto.Size(&e.whole)
	b = slices.Grow(b, protowire.SizeTag(eventsField)+protowire.SizeBytes(size))
	b = protowire.AppendVarint(protowire.AppendTag(b, eventsField, protowire.BytesType), uint64(size))
	b, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b, &e.whole)
	e.fail(err)
	return b
}

func (e *encoder) previous(event state.Event) *mvccpb.KeyValue {
	if e.reader == nil {
		return event.PrevKv
	}
	previous, err := state.Previous(e.reader, event)
	e.fail(err)
	return previous
}

func (e *encoder) fail(err error) { e.err = cmp.Or(e.err, err) }
