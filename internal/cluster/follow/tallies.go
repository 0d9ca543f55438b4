package follow

// Each ack counts the streams of a subtree, by zone. The voters add up their
// subtrees, and their beats take the sums back down.

import "github.com/swapline/swapline/internal/cluster/balance"

// Subtree returns the tallies of all the read replicas below this replica.
func (s *Server) Subtree() balance.Zones {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := balance.Zones{}
	for _, d := range s.below {
		all.Add(d.subtree)
	}
	return all
}

// SetWholeTree sets the tallies that beats carry.
func (s *Server) SetWholeTree(all balance.Zones) { s.wholeTree.Store(&all) }

// WholeTree returns the tallies of all read replicas. It may be empty while they have few streams.
func (s *Server) WholeTree() balance.Zones {
	if all := s.wholeTree.Load(); all != nil {
		return *all
	}
	return nil
}

// subtree is Subtree with this replica.
func (f *Follower) subtree() balance.Zones {
	all := balance.Zones{f.Zone: {}}
	if f.Streams != nil {
		all[f.Zone] = f.Streams()
	}
	all.Add(f.Below.Subtree())
	return all
}
