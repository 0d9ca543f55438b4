//go:build faults || external

package scenarios

import "testing"

// growWithout takes three voters to five while one of them is down, so that its disk knows neither new one.
func (s *stage) growWithout(absent *node) (added []*node) {
	s.t.Helper()
	absent.Kill()
	s.put(s.Node(0), "saved", "yes")
	for range 2 {
		n := s.addMember(respell("127.0.0.1"))
		s.run(n)
		s.whole(n)
		added = append(added, n)
	}
	return added
}

func TestVoterThatMissedAGrowthResumesWithTheNewVotersAlone(t *testing.T) {
	s := start(t, 3)
	absent := s.Node(2)
	trio := append(s.growWithout(absent), absent)
	s.KillAll()
	s.run(trio...)
	s.expect("saved", "yes", trio...)
}

func TestVoterRejoinsAfterAllThatItKnewHaveLeft(t *testing.T) {
	s := start(t, 3)
	absent, former := s.Node(2), []*node{s.Node(0), s.Node(1)}
	added := s.growWithout(absent)
	for _, n := range former {
		s.dropMember(added[0], n)
		s.Remove(n)
	}
	s.run(absent)
	s.expect("saved", "yes", absent)
}

// By the five voters that its disk knows, one pass is too few.
func TestVoterThatMissedAShrinkResumesWithOneThatHasMoved(t *testing.T) {
	s := start(t, 5)
	moved, absent := s.Node(0), s.Node(4)
	absent.Kill()
	s.put(moved, "saved", "yes")
	for _, n := range []*node{s.Node(2), s.Node(3)} {
		s.dropMember(moved, n)
		s.Remove(n)
	}
	url := s.spareURL()
	s.relist(moved, url)
	s.restartAt(moved, url)
	s.whole(moved)
	s.Node(1).Kill()
	s.run(absent)
	s.expect("saved", "yes", moved, absent)
}
