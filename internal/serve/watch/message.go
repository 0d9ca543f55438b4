package watch

import (
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// fragmentBytes is where a response is cut for a watcher that allows fragments:
// the 2 MiB that etcd uses, less room for the header.
const fragmentBytes = 2<<20 - 256

// A message is a response that is waiting to be sent.
type message struct {
	watchID, revision int64
	parcel            *parcel // nil unless it has events
	rare              *rarity
	bytes             int // what it counts for in its outbox
	mayFragment       bool
}

// A rarity is what few messages have. Only one field is set.
type rarity struct {
	tail    *tail // follows the parcel
	control *pb.WatchResponse
	end     error
}

// answered sends nothing. It follows the replies to one request.
var answered = &rarity{}

// messages are reused, so that an idle stream has no room for any.
type messages []message

var spareMessages = sync.Pool{New: func() any { return new(messages) }}

func newMessages() *messages { return spareMessages.Get().(*messages) }

func (ms *messages) release() {
	clear(*ms)
	*ms = (*ms)[:0]
	spareMessages.Put(ms)
}

func (o *outbox) send(m message) error {
	var t *tail
	switch {
	case m.rare == nil:
	case m.rare.end != nil:
		return m.rare.end
	case m.rare.control != nil:
		return o.sink.Send(m.rare.control, nil)
	default:
		t = m.rare.tail
		if size := SizeOf(m.parcel.runs) + t.bytes; !m.mayFragment || size <= fragmentBytes {
			return o.sendWhole(m, t, size)
		}
	}
	for events := m.parcel.runs; len(events) > 0; {
		n := len(events)
		if m.mayFragment {
			n = fitting(events, fragmentBytes)
		}
		if err := o.sendFragment(m, events[:n], n < len(events) || t != nil); err != nil {
			return err
		}
		events = events[n:]
	}
	if t == nil {
		return nil
	}
	return o.tails.read(t, &o.closed, func(piece []byte, more bool) error { return o.sendFragment(m, [][]byte{piece}, more) })
}

// sendWhole makes one response of a message's parcel and its tail.
func (o *outbox) sendWhole(m message, t *tail, size int) error {
	if err := o.sink.Begin(newResponse(m.watchID, m.revision), size); err != nil {
		return err
	}
	if err := o.sink.SendPart(m.parcel.runs); err != nil {
		return err
	}
	return o.tails.read(t, &o.closed, func(piece []byte, _ bool) error { return o.sink.SendPart([][]byte{piece}) })
}

func (o *outbox) sendFragment(m message, events [][]byte, more bool) error {
	response := newResponse(m.watchID, m.revision)
	response.Fragment = more
	return o.sink.Send(response, events)
}

// SizeOf returns the bytes in some runs of events.
func SizeOf(runs [][]byte) (size int) {
	for _, run := range runs {
		size += len(run)
	}
	return size
}

// fitting returns how many of the runs fit in limit bytes, and at least one.
func fitting(events [][]byte, limit int) int {
	for i, event := range events {
		if limit -= len(event); limit < 0 {
			return max(i, 1)
		}
	}
	return len(events)
}

func newResponse(watchID, revision int64) *pb.WatchResponse {
	return &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: revision}, WatchId: watchID}
}
