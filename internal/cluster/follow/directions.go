package follow

// Every search goes down from the top of the tree, and each question costs a handshake. So the few replicas at the top
// are asked by all who search. Once that makes a small one late, its whole branch searches too. It cannot refuse a
// question before it has paid for it, so its upstream limits how often it directs searches there.

import (
	"math/rand/v2"
	"time"
)

// directions spaces out the searches that an upstream sends on to its downstreams.
type directions struct {
	// paidUntil is when those that were sent would have ended, at directionGap for each downstream.
	paidUntil time.Time
}

// ration returns those of the downstreams that a search may ask. In a crowd, that is one for a replica
// that has no feed, which then searches only that branch. One that only wants a better place gets none.
func (d *directions) ration(now time.Time, below []string, unfed bool) []string {
	owed, given := max(d.paidUntil.Sub(now), 0), below
	switch {
	case len(below) == 0, owed >= 2*directionsAhead, owed >= directionsAhead && !unfed:
		return nil
	case owed >= directionsAhead:
		given = []string{below[rand.IntN(len(below))]}
	}
	d.paidUntil = now.Add(owed + directionGap*time.Duration(len(given))/time.Duration(len(below)))
	return given
}

// direct completes the answer to a request. No search goes on below a replica that accepts it, or is not current.
func (s *Server) direct(req request, reply *answer) {
	if reply.Accepted || !reply.Beat.Current {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	reply.Below = s.directions.ration(time.Now(), reply.Below, req.Unfed)
}
