package lease

// The log cannot tell a quiet machine from a program that has left a long lease behind. The replica that had its stream can.

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// mostDeparted is how many connections a replica remembers at least. One that it forgets counts as a machine again.
const mostDeparted = 1 << 16

// Departures is what replicas know of keep-alive streams.
type Departures struct {
	// Clients are the connections that kept such a stream open, and have none any more.
	Clients []uint32
	// Unnamed counts the open streams that have yet to renew anything. Each may be one of those clients, on a new connection.
	Unnamed int
}

// Attendance follows one replica's keep-alive streams. The zero value is ready for concurrent use.
type Attendance struct {
	mu            sync.Mutex
	open          map[uint32]int32
	recent, older map[uint32]struct{}
	unnamed       int
}

// A Visit is one stream. It belongs to its Attendance.
type Visit struct{ answered time.Time }

// Enter notes a new stream of a connection.
func (a *Attendance) Enter(client uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[uint32]int32{}
	}
	a.open[client]++
	a.unnamed++
	delete(a.recent, client)
	delete(a.older, client)
}

// Answered notes a stream's first answer.
func (a *Attendance) Answered(v *Visit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unnamed--
	v.answered = time.Now()
}

// Leave notes a stream's end. One that ends with its answer shows nothing, since its client makes one for each renewal.
func (a *Attendance) Leave(client uint32, v *Visit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if v.answered.IsZero() {
		a.unnamed--
	}
	if a.open[client]--; a.open[client] > 0 {
		return
	}
	delete(a.open, client)
	if v.answered.IsZero() || time.Since(v.answered) < lastingStream {
		return
	}
	if a.recent == nil || len(a.recent) >= mostDeparted {
		a.recent, a.older = map[uint32]struct{}{}, a.recent
	}
	a.recent[client] = struct{}{}
}

// Departures returns this replica's.
func (a *Attendance) Departures() Departures {
	a.mu.Lock()
	defer a.mu.Unlock()
	return Departures{slices.AppendSeq(slices.Collect(maps.Keys(a.recent)), maps.Keys(a.older)), a.unnamed}
}

// among returns how many of these connections no machine stands behind any more. It empties the set of them.
func (d Departures) among(quiet map[uint32]bool) int {
	before := len(quiet)
	for _, client := range d.Clients {
		delete(quiet, client)
	}
	return max(before-len(quiet)-d.Unnamed, 0)
}
