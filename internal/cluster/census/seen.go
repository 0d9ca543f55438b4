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

// laterFirst orders cards by their run, and a run's farewell before its other cards.
func laterFirst(a, b Card) int {
	switch {
	case a.Started != b.Started || a.Stopping == b.Stopping:
		return cmp.Compare(b.Started, a.Started)
	case a.Stopping:
		return -1
	}
	return 1
}

// note reports whether a card tells of a run or a stop that was not known.
func (s *sightings) note(cards []Card) (news bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, now := len(s.last), time.Now()
	for _, card := range cards {
		if order := laterFirst(card, s.last[card.ID].card); card.ReadReplica && order <= 0 {
			s.last[card.ID], news = sighting{card, now}, news || order < 0
		}
	}
	if len(s.last) > before {
		s.forgetOld()
	}
	return news
}

// noteNews leaves the time of a sighting that is known already.
func (s *sightings) noteNews(cards []Card) {
	s.mu.Lock()
	news := slices.DeleteFunc(slices.Clone(cards), func(card Card) bool {
		last, known := s.last[card.ID]
		return known && laterFirst(card, last.card) >= 0
	})
	s.mu.Unlock()
	s.note(news)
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
	cards := slices.Concat(c.seen.besides(present), c.latest.Load().gone)
	slices.SortStableFunc(cards, laterFirst) // one upstream may have heard a farewell, and another seen the next run
	return distinct(cards)
}
