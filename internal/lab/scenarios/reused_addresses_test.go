//go:build faults || external

package scenarios

import "testing"

// The store has lost two machines and still lists them. Their names and addresses go to a new one.
func TestBlankDiskJoinsNoStoreThatOnlyListsItsPeers(t *testing.T) {
	s := start(t, 5, defaultToken)
	s.put(s.Node(0), "saved", "yes")
	first, second := s.Node(3), s.Node(4)
	s.must(first.Wipe())
	s.must(second.Wipe())
	newStore := foundersFlag(first, second) + ",absent=" + s.spareURL()
	s.startWith(first, newStore)
	s.startWith(second, newStore, joinOnly)
	for _, n := range []*node{first, second} {
		s.awaitLogNotService(n, "none of them answers as its member")
	}

	// One listed member that answers is enough.
	first.Kill()
	s.startWith(first, foundersFlag(s.Node(0), first, second))
	s.expect("saved", "yes", first)
}
