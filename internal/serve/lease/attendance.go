package lease

// The log cannot tell a machine whose long lease is not yet due from one that has exited or gone dark.
// A replica that has its keep-alive stream can, by a ping.

import (
	"sync"
	"time"
)

// A Presence lists the connections that have a keep-alive stream open, and have just answered a ping.
type Presence struct {
	Clients []uint32
	// Unnamed counts those that have yet to renew anything. Each may be a known machine on a new connection.
	Unnamed int
}

// Attendance follows one replica's keep-alive streams. The zero value is ready for concurrent use.
type Attendance struct {
	mu     sync.Mutex
	visits map[*Visit]struct{}
}

// A Visit is one stream. It belongs to its Attendance.
type Visit struct {
	client   uint32
	stream   Pinger
	began    time.Time
	answered bool
}

// A Pinger is a client's stream.
type Pinger interface {
	// StillAwaited reports whether the client shows within a limit that it is there.
	StillAwaited(limit time.Duration) bool
}

// Enter notes a new stream of a connection.
func (a *Attendance) Enter(v *Visit, client uint32, stream Pinger) {
	*v = Visit{client: client, stream: stream, began: time.Now()}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.visits == nil {
		a.visits = map[*Visit]struct{}{}
	}
	a.visits[v] = struct{}{}
}

// Answered notes a stream's first answer.
func (a *Attendance) Answered(v *Visit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	v.answered = true
}

// Leave notes a stream's end.
func (a *Attendance) Leave(v *Visit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.visits, v)
}

// Ping returns this replica's Presence, within pingLimit.
func (a *Attendance) Ping() (present Presence) {
	var (
		mu    sync.Mutex
		pings sync.WaitGroup
	)
	for _, visit := range a.lasting() {
		pings.Go(func() {
			if !visit.stream.StillAwaited(pingLimit) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if visit.answered {
				present.Clients = append(present.Clients, visit.client)
			} else {
				present.Unnamed++
			}
		})
	}
	pings.Wait()
	return present
}

// lasting returns one stream of each connection, with an answer if any has had one.
// It leaves out new ones, which a client that is being refused keeps making.
func (a *Attendance) lasting() map[uint32]Visit {
	a.mu.Lock()
	defer a.mu.Unlock()
	byClient := map[uint32]Visit{}
	for visit := range a.visits {
		if time.Since(visit.began) >= lastingStream && !byClient[visit.client].answered {
			byClient[visit.client] = *visit
		}
	}
	return byClient
}

// among returns how many of these connections have a machine behind them. It takes the named ones out of the set.
func (p Presence) among(quiet map[uint32]bool) int {
	all := len(quiet)
	for _, client := range p.Clients {
		delete(quiet, client)
	}
	return all - len(quiet) + min(p.Unnamed, len(quiet))
}
