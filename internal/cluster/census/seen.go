package census

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// sightings remembers read replicas for a while, since one that restarts is in no census meanwhile.
type sightings struct {
	mu   sync.Mutex
	last map[uint64]sighting
}

type sighting struct {
	card Card
	at   time.Time
}

func (s *sightings) note(cards []Card) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, now := len(s.last), time.Now()
	for _, card := range cards {
		if card.ReadReplica {
			s.last[card.ID] = sighting{card, now}
		}
	}
	if len(s.last) > before {
		s.forgetOld()
	}
}

func (s *sightings) forgetOld() {
	maps.DeleteFunc(s.last, func(_ uint64, one sighting) bool { return time.Since(one.at) > restartTime })
}

// besides returns those that are not among the present ones, with the latest first.
func (s *sightings) besides(present []Card) []Card {
	s.mu.Lock()
	s.forgetOld()
	others := maps.Clone(s.last)
	s.mu.Unlock()
	for _, card := range present {
		delete(others, card.ID)
	}
	latest := slices.SortedFunc(maps.Values(others), func(a, b sighting) int {
		return cmp.Or(b.at.Compare(a.at), cmp.Compare(a.card.ID, b.card.ID))
	})
	return each(latest, func(one sighting) Card { return one.card })
}

// Saw takes the cards of read replicas that were below this replica until now.
func (c *Census) Saw(cards []Card) { c.seen.note(cards) }

// gone returns the read replicas that this replica, or one that it has asked, has lately lost sight of. They may be back elsewhere.
func (c *Census) gone(present []Card) []Card {
	return distinct(slices.Concat(c.seen.besides(present), c.latest.Load().gone))
}
