// Package admit decides who waits and who is refused when a replica is short of processors.
//
// Go's scheduler has no priorities, so in an overload every call would be late alike, and late keep-alives end
// leases. So each call has a [Class] and an age: how long it has waited in its socket ([Laps]) and then for a handler
// ([Queue]). One table says what each class gets at each age. A write costs every replica, so a [Throttle] also
// bounds how many are in progress. README.md has all of a replica's rules for load.
//
// Invariants:
//
//  1. A refused call has not started, and so has had no effect.
//  2. A pause of the process and the backlog that it leaves refuse nothing in the sockets.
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

const never = time.Duration(1<<63 - 1)

var rules = [...]struct {
	// queues is set if the class waits in a Queue while processors are short.
	queues bool
	// A call is refused at the age inBurst, or at inShortage once the shortage has lasted.
	inBurst, inShortage time.Duration
}{
	// A second lets a burst through, and leaves most of a client's usual 5 s for trying elsewhere.
	Call: {queues: true, inBurst: time.Second, inShortage: 200 * time.Millisecond},
	// Refusing one costs over half of what answering it does, so an earlier limit would refuse
	// nearly all of them. This one leaves 200 ms of their 500 for the rest of the lap.
	KeyRead: {inBurst: never, inShortage: 300 * time.Millisecond},
	// Clients would only open a refused stream again.
	Stream:  {queues: true, inBurst: never, inShortage: never},
	Renewal: {inBurst: never, inShortage: never},
}

// Wait is what a call has been through so far.
type Wait struct {
	Age time.Duration
	// Lasting is set if the shortage is more than a burst.
	Lasting bool
}

// Refuses reports whether a call of this class has waited too long to be started.
func (c Class) Refuses(w Wait) bool {
	if w.Lasting {
		return w.Age >= rules[c].inShortage
	}
	return w.Age >= rules[c].inBurst
}
