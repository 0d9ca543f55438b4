package follow

import (
	"slices"

	"github.com/swapline/swapline/internal/cluster/census"
)

// Cards returns those of all the read replicas below this replica, as of their last acks.
func (s *Server) Cards() (cards []census.Card) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range slices.Concat(s.below, s.partial) {
		cards = append(cards, d.cards...)
	}
	return cards
}

// Downstreams counts the read replicas that this replica feeds.
func (s *Server) Downstreams() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.below) + len(s.partial)
}

// changedCards encodes the cards of this replica's branch, unless the upstream has them.
func (s *session) changedCards() []byte {
	if s.Branch == nil {
		return nil
	}
	cards := s.Branch()
	if slices.EqualFunc(cards, s.sentCards, func(now, sent census.Card) bool { return !now.Outdates(sent) }) {
		return nil
	}
	s.sentCards = cards
	return census.Encode(cards)
}

// setCards needs mu.
func (s *Server) setCards(d *downstream, cards []census.Card) {
	if s.Outdated != nil {
		s.Outdated(d.cards)
	}
	d.cards = cards
}
