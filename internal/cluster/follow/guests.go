package follow

// A read replica that finds no place passes its clients' requests through a stand-in, and is that one's guest. Its
// reads, rounds and borrowed events then cost as much as a partial replica's feed. At a cold start the voters are the
// only stand-ins, so thousands of guests would take all their time, and no file would be sent. Those beyond the room
// refuse their own clients, which costs the voters nothing.

import (
	"maps"
	"time"

	"github.com/swapline/swapline/internal/cores"
)

const guestsPerCore = 8

// guests has the time at which each one's place lapses, unless it has asked again.
type guests map[uint64]time.Time

// admit reports whether a replica has a place, and keeps that until a time.
func (g guests) admit(id uint64, room int, until time.Time) bool {
	_, known := g[id]
	if !known && len(g) >= room {
		maps.DeleteFunc(g, func(_ uint64, lapses time.Time) bool { return time.Now().After(lapses) })
	}
	if !known && len(g) >= room {
		return false
	}
	g[id] = until
	return true
}

// considerGuest completes the answer to a request.
func (s *Server) considerGuest(id uint64, req request, reply *answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !req.Unfed || req.HasStandIn || reply.Accepted {
		delete(s.guests, id)
		return
	}
	reply.Crowded = !s.guests.admit(id, guestsPerCore*cores.Most(), time.Now().Add(reply.Appointment+guestTime))
}
