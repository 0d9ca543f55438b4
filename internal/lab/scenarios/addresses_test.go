//go:build faults || external

package scenarios

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func (s *stage) spareURL() string {
	s.t.Helper()
	url, err := s.SpareURL()
	s.must(err)
	return url
}

// relist changes a member's peer URL in the membership, through the member itself.
func (s *stage) relist(n *node, url string) {
	s.t.Helper()
	update := &pb.MemberUpdateRequest{ID: s.whole(n), PeerURLs: []string{url}}
	s.eventually("update "+n.Name, func() error {
		_, err := pb.NewClusterClient(n.Conn()).MemberUpdate(s.within(requestTimeout), update)
		return err
	})
}

// restartAt restarts a node on another peer URL.
func (s *stage) restartAt(n *node, url string) {
	s.t.Helper()
	n.Move(url, url)
	s.must(n.Restart())
}

// allServe requires each node to take a write, which all of them then read.
func (s *stage) allServe(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.put(n, "writer", n.Name)
		s.expect("writer", n.Name, nodes...)
	}
}

// Promises: member-1.
func TestEveryMemberIsUpdatedAndThenRestarted(t *testing.T) {
	s := start(t, 3)
	urls := map[*node]string{}
	for _, n := range s.Nodes() {
		urls[n] = s.spareURL()
		s.relist(n, urls[n])
	}
	s.allServe(s.Nodes()...)

	s.KillAll() // and they come back where they were, which no membership says any more
	s.run(s.Nodes()...)
	s.allServe(s.Nodes()...)

	for _, n := range s.Nodes() {
		s.restartAt(n, urls[n])
		s.allServe(s.Nodes()...)
	}
}

// Promises: member-1.
func TestMistypedUpdateInAClusterOfTwoIsUndone(t *testing.T) {
	s := start(t, 2)
	n := s.Node(1)
	s.relist(n, s.spareURL())
	s.allServe(s.Nodes()...)
	s.relist(n, n.PeerURL)
	s.allServe(s.Nodes()...)
}

// Promises: member-1.
func TestVoterThatMissedAMoveFindsTheLeader(t *testing.T) {
	s := start(t, 3)
	away, moved, third := s.Node(0), s.Node(1), s.Node(2)
	away.Kill()
	url := s.spareURL()
	s.relist(moved, url)
	s.restartAt(moved, url)
	s.put(moved, "saved", "yes")
	third.Kill()
	s.run(away)
	s.expect("saved", "yes", away)
	s.allServe(away, moved)
}

// Neither of the two can dial the other at any address that it was given.
//
// Promises: member-1.
func TestVotersOnUnlistedAddressesLearnOfEachOther(t *testing.T) {
	s := start(t, 3)
	for _, n := range s.Nodes()[1:] {
		s.restartAt(n, s.spareURL())
		s.whole(n)
		s.awaitLog(n, "etcdctl member update")
	}
	s.allServe(s.Nodes()...)
	s.Node(0).Kill()
	s.allServe(s.Nodes()[1:]...)
}

// Promises: member-1.
func TestVoterThatCannotBeDialledFollowsLeadsAndDonates(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			s := layOut(t, cluster.Options{Size: 3, Flags: shortLog, TLS: secure})
			s.must(s.StartAll())
			s.whole(s.Nodes()...)
			hidden, lagging, third := s.Node(0), s.Node(1), s.Node(2)
			hidden.Move(s.spareURL(), hidden.PeerURL)
			s.must(hidden.Restart())
			s.allServe(s.Nodes()...)

			s.lag(lagging)
			s.put(hidden, "saved", "yes")
			third.Kill()
			s.Heal()
			s.expect("saved", "yes", lagging)
			s.awaitMetric(lagging, installs, 1)
			s.allServe(hidden, lagging)
		})
	}
}
