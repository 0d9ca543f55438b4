package follow

import "github.com/swapline/swapline/internal/cluster/peer"

// Downstreams returns the read replicas that this replica feeds.
func (s *Server) Downstreams() (fed []peer.Address) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.below {
		fed = append(fed, peer.Address{URL: d.url, Member: d.id})
	}
	return fed
}
