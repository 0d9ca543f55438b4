//go:build faults || external

package scenarios

import (
	"errors"
	"testing"
)

// It can dial the two new disks, but knows their addresses by the old disks' IDs.
//
// Promises: member-1.
func TestVoterThatMissedTwoHealingsAndCannotBeDialledResumesWithThem(t *testing.T) {
	s := start(t, 5)
	absent, healed := s.Node(4), []*node{s.Node(0), s.Node(1)}
	absent.Kill()
	s.put(s.Node(2), "saved", "yes")
	for _, n := range healed {
		old := s.whole(n)
		s.must(errors.Join(n.Wipe(), n.Start()))
		s.awaitNewID(n, old)
	}
	s.KillAll()
	absent.Move(s.spareURL(), absent.PeerURL)
	s.run(append(healed, absent)...)
	s.expect("saved", "yes", append(healed, absent)...)
}
