package watch

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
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

// backlogBytes takes the place of streamBytes while a stream is sent a peer's backlog straight from the shelf. A quick
// client takes streamBytes in a millisecond, which is less than the hub may wait for a processor.
const backlogBytes = 8 << 20

// In the same way it may always be owed ownRequests replies, and up to maxUnsent while there is room.
const (
	ownRequests = ownBytes / controlBytes
	maxUnsent   = 4096
)

// offeredAtOnce is more small responses than one write takes, and writtenBytes is about all that it does take.
const offeredAtOnce, writtenBytes = 256, 64 << 10

// An outbox is the only part of a stream that the hub shares with another goroutine.
type outbox struct {
	sink    Sink
	bytes   atomic.Int64 // of events queued here
	ledger  *ledger
	tails   *tails
	senders *senders
	stalled atomic.Bool // a watcher is waiting for room
	deep    atomic.Bool // it may queue backlogBytes
	onRoom  func()      // called once after each stall; must not block
	closed  atomic.Bool
	// asked counts the requests whose replies have not been sent, and answered is raised as it falls.
	asked    atomic.Int32
	answered wait.Signal

	mu      sync.Mutex
	waiting *messages
	lane    *lane // the best that those have asked for
	sending int   // messages that a goroutine has taken
	emptied sync.Cond
}

func (o *outbox) limit() int {
	if o.deep.Load() {
		return backlogBytes
	}
	return streamBytes
}

// room returns how many more bytes may be queued. It leaves enough for the chunk that goes over.
func (o *outbox) room() int {
	queued := int(o.bytes.Load())
	if o.ledger.hasRoom() {
		return o.limit() - chunkBytes - queued
	}
	return ownBytes - queued
}

// awaitRoom has onRoom called once there is some.
func (o *outbox) awaitRoom() {
	o.stalled.Store(true)
	o.reportRoom() // the sender may have made it before it could see the flag
}

// reportRoom waits for half the room, which keeps each read of the file worth its while.
func (o *outbox) reportRoom() {
	if o.stalled.Load() && int(o.bytes.Load()) < o.limit()/2 && o.room() > 0 && o.stalled.Swap(false) {
		o.onRoom()
	}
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

// pushAll takes over ms, and never blocks.
func (o *outbox) pushAll(ms *messages, prompt bool) {
	if len(*ms) == 0 {
		ms.release()
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		o.waiting = ms
	} else {
		*o.waiting = append(*o.waiting, *ms...)
		ms.release()
	}
	l := &o.senders.crowd
	if prompt || o.lane == &o.senders.prompt {
		l = &o.senders.prompt
	}
	if l != o.lane && o.sending == 0 {
		l.add(o)
	}
	o.lane = l
}

// length returns how many messages have yet to be sent.
func (o *outbox) length() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		return o.sending
	}
	return o.sending + len(*o.waiting)
}

// wait returns once every message has been sent or dropped.
func (o *outbox) wait() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.waiting != nil || o.sending > 0 {
		o.emptied.Wait()
	}
}

// serve sends the waiting messages, unless another lane has got to them. What would block is left to a goroutine of its own.
func (o *outbox) serve(from *lane, scratch *[]Response) {
	o.mu.Lock()
	ms := o.waiting
	if o.lane != from || o.sending > 0 {
		o.mu.Unlock()
		return
	}
	o.waiting, o.lane, o.sending = nil, nil, len(*ms)
	o.mu.Unlock()
	if rest := o.offer(*ms, scratch); len(rest) > 0 {
		go o.drain(ms, rest)
	} else {
		o.served(ms)
	}
}

func (o *outbox) drain(ms *messages, rest messages) {
	var scratch []Response
	for len(rest) > 0 {
		o.sink.AwaitSent()
		refused := o.offer(rest, &scratch)
		if len(refused) < len(rest) {
			rest = refused
			continue
		}
		if err := o.send(rest[0]); err != nil {
			o.end(err)
		}
		o.release(rest[:1])
		rest = rest[1:]
	}
	o.served(ms)
}

// served puts the outbox back in a lane if more has come.
func (o *outbox) served(ms *messages) {
	ms.release()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sending = 0; o.waiting != nil {
		o.lane.add(o)
	} else {
		o.emptied.Broadcast()
	}
}

// offer sends or drops what it can without blocking, and returns the rest.
func (o *outbox) offer(ms messages, scratch *[]Response) (rest messages) {
	for done := 1; done > 0 && len(ms) > 0; ms = ms[done:] {
		if done = len(ms); !o.closed.Load() {
			done = o.offerSome(ms[:min(done, offeredAtOnce)], scratch)
		}
		o.release(ms[:done])
	}
	return ms
}

func (o *outbox) offerSome(ms messages, scratch *[]Response) (done int) {
	responses, bytes := (*scratch)[:0], 0
	for _, m := range ms[:min(len(ms), membersAhead)] {
		memory.PrefetchWhole(m.parcel)
	}
	for i, m := range ms {
		if i+membersAhead < len(ms) {
			memory.PrefetchWhole(ms[i+membersAhead].parcel)
		}
		if m.rare == nil && bytes < writtenBytes {
			bytes += m.parcel.prefetch()
		}
		if m.rare == nil {
			responses = append(responses, Response{WatchID: m.watchID, Revision: m.revision, Events: m.parcel.runs})
		} else if m.rare.control != nil {
			responses = append(responses, Response{Control: m.rare.control})
		} else if m.rare != answered {
			break
		}
	}
	sent := 0
	if *scratch = responses; len(responses) > 0 {
		sent = o.sink.Offer(responses)
	}
	for ; done < len(ms) && (sent > 0 || ms[done].rare == answered); done++ {
		if ms[done].rare != answered {
			sent--
		}
	}
	return done
}

// release follows the sending or dropping of messages.
func (o *outbox) release(ms messages) {
	bytes, charged, failed := 0, 0, o.closed.Load()
	for i, m := range ms {
		if ms[i] = (message{}); m.parcel != nil {
			m.parcel.release(failed)
			bytes, charged = bytes+m.bytes, charged+messageBytes
		}
		switch {
		case m.rare == nil:
		case m.rare == answered:
			o.asked.Add(-1)
			o.answered.Raise()
		case m.rare.control != nil:
			charged += controlBytes
		case m.rare.tail != nil:
			o.tails.pins.Drop(m.rare.tail.id)
		}
	}
	o.ledger.add(-charged)
	o.bytes.Add(-int64(bytes))
	o.reportRoom()
}

func (o *outbox) end(err error) {
	if !o.closed.Swap(true) {
		o.sink.End(err)
	}
}
