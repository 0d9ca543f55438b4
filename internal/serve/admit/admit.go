// Package admit decides who waits and who is refused when a replica is short of processors.
//
// Each call has a [Class] and an age: how long it has waited in its socket ([ReadyQueue])
// and then for a handler ([Queue]). One table says what each class gets. A replica's
// [Control] passes the sockets' wait on to bulk work and to the read path, and bounds
// the writes in progress, since a write costs every replica.
//
// Invariants:
//
//  1. A refused call has not started, and so has had no effect.
//  2. A pause of the process does not by itself get anything refused in the sockets.
//  3. A client's calls wait behind its own, and behind at most one of each other client's.
package admit

import "time"

// A Class is a kind of call, as far as overload is concerned.
type Class uint8

const (
	// Call is any unary call of no other class: a write, a scan or a login.
	Call Class = iota
	// KeyRead is a read of one key, or a transaction of such reads.
	KeyRead
	// Stream is the opening of a stream, or one message on it.
	Stream
	// Renewal is the same for a stream of keep-alives.
	Renewal
)

// queueLimit lets a burst through, and leaves most of a client's usual 5 s for trying elsewhere.
const queueLimit = time.Second

var rules = [...]struct {
	// queues is set if the class waits in a Queue while processors are short.
	queues bool
	// refused is unset for streams, which clients would only open again.
	refused bool
}{
	Call:    {queues: true, refused: true},
	KeyRead: {refused: true},
	Stream:  {queues: true},
	Renewal: {},
}

// Wait is what a call has been through so far.
type Wait struct {
	Age time.Duration
	// Late is set if reads in the sockets will miss their limit unless calls are refused.
	Late bool
}

// Refuses reports whether a call of this class is refused.
func (c Class) Refuses(w Wait) bool {
	return rules[c].refused && (w.Late || rules[c].queues && w.Age >= queueLimit)
}
