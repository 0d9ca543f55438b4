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
	reader backend.Reader // holds the events' previous versions; or else:
	lent   *excerpt       // has the events encoded
	place  int            // of the next one, in lent
	copied []byte         // that event, once measured
	whole  mvccpb.Event   // reused, to spare an allocation
	size   int            // of whole
	err    error
}

func (e *encoder) append(b []byte, event state.Event, withPrevious bool) []byte {
	return e.appendMeasured(slices.Grow(b, e.measure(event, withPrevious)))
}

// measure returns how many bytes appendMeasured will add for the event.
func (e *encoder) measure(event state.Event, withPrevious bool) int {
	if e.lent != nil {
		_, e.copied = e.lent.encoded(e.place, withPrevious)
		return len(e.copied)
	}
	e.whole.Type, e.whole.Kv, e.whole.PrevKv = event.Type, event.Kv, nil
	if withPrevious {
		e.whole.PrevKv = e.previous(event)
	}
	e.size = proto.Size(&e.whole)
	return protowire.SizeTag(eventsField) + protowire.SizeBytes(e.size)
}

func (e *encoder) appendMeasured(b []byte) []byte {
	if e.lent != nil {
		return append(b, e.copied...)
	}
	b = protowire.AppendVarint(protowire.AppendTag(b, eventsField, protowire.BytesType), uint64(e.size))
	b, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b, &e.whole)
	e.fail(err)
	return b
}

func (e *encoder) previous(event state.Event) *mvccpb.KeyValue {
	previous, err := state.Previous(e.reader, event)
	e.fail(err)
	return previous
}

func (e *encoder) fail(err error) { e.err = cmp.Or(e.err, err) }
