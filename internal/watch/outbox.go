package watch

import (
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/pump"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A stream may always queue ownBytes, and up to streamBytes while all streams together
// hold less than sharedBytes and the memory pool has room. A revision is never split, so a stream
// can go over by the part of one that is not left to a tail. Past that its watchers wait, and later read from the file.
const (
	ownBytes    = 16 << 10
	streamBytes = 1 << 20
	sharedBytes = 32 << 20
)

// In the same way it may always be owed ownRequests replies, and up to maxUnsent while there is room.
const (
	ownRequests = ownBytes / controlBytes
	maxUnsent   = 4096
)

// fragmentBytes is where a response is cut for a watcher that allows fragments:
// the 2 MiB that etcd uses, less room for the header.
const fragmentBytes = 2<<20 - 256

// A Sink is the transport of one stream.
type Sink interface {
	// Send may block, and is never called concurrently. The response's header has only its
	// revision set. Its encoding is to be followed by events, which other streams share.
	Send(response *pb.WatchResponse, events [][]byte) error
	// Begin is Send for size bytes of events, which must all follow through SendPart.
	Begin(response *pb.WatchResponse, size int) error
	// SendPart may keep the events only after an error.
	SendPart(events [][]byte) error
	// End fails the stream with a gRPC status, and with it any blocked Send. It must not block.
	End(error)
	// Resumes reports whether the client would reopen its watches after ErrResume.
	Resumes() bool
	// HearsRefusals reports whether the client would notice a refused create, and go on with its other watches.
	HearsRefusals() bool
	// Credential returns the stream's credential as it stands now, which counts as a use of its token.
	Credential() state.Credential
	// AccountIn returns the account that all streams of the client's connection share.
	AccountIn(*memory.Pool) *memory.Account
}

// A message is a response that is waiting to be sent.
type message struct {
	answered bool              // the replies to one request have gone before it; or else:
	end      error             // or else:
	control  *pb.WatchResponse // or else:

	watchID, revision int64
	runs              [][]byte // of whole events, in chunks
	tail              *tail    // follows them, if it is not nil
	mayFragment       bool
	load              // of the whole delivery, on its last message to this stream
}

// A load is what a stream holds for some messages.
type load struct {
	chunks      []*chunk
	own, shared int // bytes: of the messages themselves, and of the chunks
}

// An outbox is the only part of a stream that the hub shares with another goroutine.
type outbox struct {
	sink    Sink
	queue   pump.Queue[message]
	bytes   atomic.Int64 // of events queued here
	ledger  *ledger
	tails   *tails
	stalled atomic.Bool // a watcher is waiting for room
	onRoom  func()      // called once after each stall; must not block
	closed  atomic.Bool
	// asked counts the requests whose replies have not been sent, and answered is raised as it falls.
	asked    atomic.Int32
	answered wait.Signal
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
	return queued < ownBytes || queued < streamBytes && o.ledger.hasRoom()
}

// admitRequest waits until the stream may be owed one more reply, so that a client which
// asks without listening cannot queue them for ever. It reports false if ctx ends first.
func (o *outbox) admitRequest(ctx context.Context) bool {
	for n := o.asked.Load(); n >= maxUnsent || n >= ownRequests && !o.ledger.hasRoom(); n = o.asked.Load() {
		select {
		case <-o.answered:
		case <-ctx.Done():
			return false
		}
	}
	o.asked.Add(1)
	return true
}

// charge counts bytes from when an event is chosen for a watcher until it has been sent.
func (o *outbox) charge(l *load, own, shared int) {
	l.own, l.shared = l.own+own, l.shared+shared
	o.bytes.Add(int64(own + shared))
	o.ledger.add(own)
}

func (o *outbox) release(l load) {
	o.bytes.Add(-int64(l.own + l.shared))
	o.ledger.add(-l.own)
	for _, c := range l.chunks {
		if o.closed.Load() {
			c.kept.Store(true)
		}
		c.release()
	}
}

func (o *outbox) drain(messages []message) {
	for i, m := range messages {
		if m.answered {
			o.asked.Add(-1)
			o.answered.Raise()
		} else if !o.closed.Load() {
			if err := o.send(m); err != nil {
				o.end(err)
			}
		}
		if messages[i] = (message{}); m.tail != nil {
			o.tails.pins.Drop(m.tail.id)
		}
		if m.control != nil {
			o.ledger.add(-controlBytes)
		} else if m.own > 0 {
			o.release(m.load)
		}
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
		return o.sink.Send(m.control, nil)
	}
	if m.tail != nil {
		if size := SizeOf(m.runs) + m.tail.bytes; !m.mayFragment || size <= fragmentBytes {
			return o.sendWhole(m, size)
		}
	}
	for events := m.runs; len(events) > 0; {
		n := len(events)
		if m.mayFragment {
			n = fitting(events, fragmentBytes)
		}
		if err := o.sendFragment(m, events[:n], n < len(events) || m.tail != nil); err != nil {
			return err
		}
		events = events[n:]
	}
	if m.tail == nil {
		return nil
	}
	return o.tails.read(m.tail, &o.closed, func(piece []byte, more bool) error { return o.sendFragment(m, [][]byte{piece}, more) })
}

// sendWhole makes one response of a message's runs and its tail.
func (o *outbox) sendWhole(m message, size int) error {
	if err := o.sink.Begin(newResponse(m.watchID, m.revision), size); err != nil {
		return err
	}
	if err := o.sink.SendPart(m.runs); err != nil {
		return err
	}
	return o.tails.read(m.tail, &o.closed, func(piece []byte, _ bool) error { return o.sink.SendPart([][]byte{piece}) })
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
