package watch

import (
	"bytes"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/pump"
	"github.com/swapline/swapline/internal/state"
)

// A stream may always queue ownBytes, and up to streamBytes while all streams
// together hold less than sharedBytes. A revision is never split, so a stream
// can go over by one. Past that its watchers wait, and later read from the file.
const (
	ownBytes    = 16 << 10
	streamBytes = 1 << 20
	sharedBytes = 32 << 20
)

// fragmentBytes is where a response is cut for a watcher that allows fragments:
// the 2 MiB that etcd uses, less room for the header.
const fragmentBytes = 2<<20 - 256

// A Sink is the transport of one stream.
type Sink interface {
	// Send may block, and is never called concurrently. The response's header has
	// only its revision set. Its events are already encoded, as unknown fields,
	// so the response must be marshalled before they can be seen.
	Send(*pb.WatchResponse) error
	// End fails the stream with a gRPC status, and with it any blocked Send. It must not block.
	End(error)
	// Resumes reports whether the client would reopen its watches after ErrResume.
	Resumes() bool
	// HearsRefusals reports whether the client would notice a refused create, and go on with its other watches.
	HearsRefusals() bool
	// Credential returns the stream's credential as it stands now, which counts as a use of its token.
	Credential() state.Credential
}

// A message is a response that is waiting to be sent.
type message struct {
	end     error             // or else:
	control *pb.WatchResponse // or else:

	watchID, revision int64
	events            [][]byte // each shared with every other watcher of that event
	bytes             int
	mayFragment       bool
}

// An outbox is the only part of a stream that the hub shares with another goroutine.
type outbox struct {
	sink    Sink
	queue   pump.Queue[message]
	bytes   atomic.Int64  // of events queued here
	shared  *atomic.Int64 // the same, over all streams
	stalled atomic.Bool   // a watcher is waiting for room
	onRoom  func()        // called once after each stall; must not block
	closed  atomic.Bool
}

// hasRoom reports whether another revision may be queued. If not, onRoom will be called.
func (o *outbox) hasRoom() bool {
	if o.underLimit() {
		return true
	}
	o.stalled.Store(true)
	return o.underLimit() // the sender may have made room before it could see the flag
}

func (o *outbox) underLimit() bool {
	queued := o.bytes.Load()
	return queued < ownBytes || queued < streamBytes && o.shared.Load() < sharedBytes
}

// charge counts bytes from when an event is chosen for a watcher until it has been sent.
func (o *outbox) charge(bytes int) {
	o.bytes.Add(int64(bytes))
	o.shared.Add(int64(bytes))
}

func (o *outbox) drain(messages []message) {
	for i, m := range messages {
		if !o.closed.Load() {
			if err := o.send(m); err != nil {
				o.end(err)
			}
		}
		messages[i] = message{}
		o.charge(-m.bytes)
		// Waiting for half the room keeps each read of the file worth its while.
		if o.stalled.Load() && o.bytes.Load() < streamBytes/2 && o.underLimit() && o.stalled.Swap(false) {
			o.onRoom()
		}
	}
}

func (o *outbox) end(err error) {
	if !o.closed.Swap(true) {
		o.sink.End(err)
	}
}

func (o *outbox) send(m message) error {
	if m.end != nil {
		return m.end
	}
	if m.control != nil {
		return o.sink.Send(m.control)
	}
	for events := m.events; len(events) > 0; {
		n := len(events)
		if m.mayFragment {
			n = fitting(events, fragmentBytes)
		}
		response := newResponse(m.watchID, m.revision)
		response.Fragment = n < len(events)
		encoded := events[0]
		if n > 1 {
			encoded = bytes.Join(events[:n], nil)
		}
		response.ProtoReflect().SetUnknown(encoded)
		if err := o.sink.Send(response); err != nil {
			return err
		}
		events = events[n:]
	}
	return nil
}

// fitting returns how many of the events fit in limit bytes, and at least one.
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
