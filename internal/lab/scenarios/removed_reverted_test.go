//go:build faults || external

package scenarios

import (
	"errors"
	"testing"
)

// shrinkAndRevert leaves one voter with a write of its own. It returns most of
// the others, stopped, with the disks that they had before they were removed.
func (s *stage) shrinkAndRevert(last *node) (reverted []*node) {
	s.t.Helper()
	voters, others := s.Voters(), s.Others(last)
	reverted = others[:len(voters)/2+1]
	s.put(last, "saved", "together")
	s.converged(voters...)
	s.KillAll()
	disks := s.stopAndSave(reverted...)
	for _, n := range voters {
		s.startWith(n, joinOnly)
	}
	s.whole(voters...)
	for i, n := range others {
		s.lead(last)
		s.dropMember(last, n)
		s.awaitRefusal(n, "has been removed")
		if i == len(reverted)-1 { // a voter forgets a removed peer's counter when it next saves another's
			s.throughout(longEnough, func() error { s.put(last, "busy", "yes"); return nil })
		}
	}
	s.put(last, "saved", "alone")
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	return reverted
}

// growFirstVoter adds voters to a store of one, and returns that one.
func (s *stage) growFirstVoter(more int) *node {
	s.t.Helper()
	first := s.Node(0)
	s.whole(first)
	s.runWith(joinOnly, first)
	for range more {
		s.must(s.tryToGrow(s.nextNode()))
	}
	return first
}

// leaveOrDepose starts removed voters, and waits until each is out, or the last voter has given way to them.
func (s *stage) leaveOrDepose(last *node, removed []*node) (fault error) {
	s.t.Helper()
	const setAside = "this disk cannot be trusted"
	for _, n := range removed {
		s.startWith(n, joinOnly)
	}
	s.eventually("the removed voters leave", func() error {
		if logged(last, setAside) == nil {
			fault = errors.New("the last voter gave way to removed ones")
			return nil
		}
		for _, n := range removed {
			if n.Crashed() == nil && logged(n, setAside) != nil {
				return errors.New(n.Name + " goes on")
			}
		}
		return nil
	})
	return fault
}

// They are a majority of the voters that their disks list, so they could show a read in which they are members.
//
// Promises: fork-5.
func TestRemovedVotersThatAreRevertedTogetherStayOut(t *testing.T) {
	s := start(t, 1)
	last := s.growFirstVoter(4)
	reverted := s.shrinkAndRevert(last)
	s.runWith(joinOnly, last)
	s.expect("saved", "alone", last)

	s.must(s.leaveOrDepose(last, reverted))
	s.expect("saved", "alone", last)
}
