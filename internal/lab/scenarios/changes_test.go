//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: member-4.
func TestRemovalJustAfterTwoOfFiveHaveDiedIsRefused(t *testing.T) {
	s := start(t, 5)
	leader, followers := s.roles()
	live := s.whole(followers[0])
	followers[1].Kill()
	followers[2].Kill()
	_, err := pb.NewClusterClient(leader.Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: live})
	if !errors.Is(err, rpctypes.ErrGRPCUnhealthy) {
		t.Fatalf("the removal gave %v, want a refusal", err)
	}
	s.allServe(leader, followers[0], followers[3])
}

// The links are slow, so that news of a commit takes a while to reach the other voters.
//
// Promises: member-5.
func TestHealedVoterCountsAsSoonAsItIsListed(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.put(leader, "saved", "yes")
	old := s.whole(followers[0])
	s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 50 * time.Millisecond})
	s.must(errors.Join(followers[0].Wipe(), followers[0].Start()))
	s.eventually("the new disk is listed as a voter", func() error {
		list, err := pb.NewClusterClient(leader.Conn()).MemberList(s.within(requestTimeout), &pb.MemberListRequest{})
		if slices.ContainsFunc(list.GetMembers(), func(m *pb.Member) bool { return m.ID == old || m.IsLearner }) {
			return fmt.Errorf("the members are %v", list.Members)
		}
		return err
	})
	s.KillAll()
	s.run(followers...)
	s.expect("saved", "yes", followers...)
}

// addMember lays out a member, and announces it at the URL that spell makes of its own.
func (s *stage) addMember(spell func(url string) string) *node {
	s.t.Helper()
	n, err := s.AddMember()
	s.must(err)
	_, err = pb.NewClusterClient(s.Node(0).Conn()).MemberAdd(s.within(patience), &pb.MemberAddRequest{PeerURLs: []string{spell(n.PeerURL)}})
	s.must(err)
	return n
}

func respell(host string) func(string) string {
	return func(url string) string { return strings.Replace(url, "127.0.0.1", host, 1) }
}

// Promises: member-2.
func TestMemberJoinsHoweverItsAddressIsSpelt(t *testing.T) {
	for _, host := range []string{"[0:0:0:0:0:ffff:7f00:1]", "localhost"} {
		t.Run(host, func(t *testing.T) {
			s := start(t, 3)
			n := s.addMember(respell(host))
			s.run(n)
			s.whole(n)
			again := &pb.MemberAddRequest{PeerURLs: []string{respell("[::ffff:127.0.0.1]")(s.Node(1).PeerURL)}}
			if _, err := pb.NewClusterClient(n.Conn()).MemberAdd(s.within(patience), again); !errors.Is(err, rpctypes.ErrGRPCPeerURLExist) {
				t.Errorf("adding a member's address in another spelling gave %v", err)
			}
		})
	}
}

func TestNewMemberThatCannotBeDialledJoinsAndAdmitsOthers(t *testing.T) {
	s := start(t, 3)
	n := s.addMember(respell("127.0.0.1"))
	n.Move(s.spareURL(), n.PeerURL)
	s.run(n)
	s.lead(n)
	s.allServe(s.Nodes()...)

	wiped := s.Node(1) // which must now be admitted by a leader that it cannot dial
	s.must(errors.Join(wiped.Wipe(), wiped.Start()))
	s.whole(wiped)
}

// Only the holder of a member's address may take its place. A name that does not resolve yet fails in the same way.
//
// Promises: member-3.
func TestBlankDiskThatCannotBeDialledIsToldSoAndTakesNoPlace(t *testing.T) {
	s := start(t, 3)
	n := s.Node(2)
	old := s.whole(n)
	s.must(n.Wipe())
	n.Move(s.spareURL(), n.PeerURL)
	s.run(n)
	s.awaitLog(n, "the leader cannot reach this replica")
	list, err := pb.NewClusterClient(s.Node(0).Conn()).MemberList(s.within(patience), &pb.MemberListRequest{Linearizable: true})
	s.must(err)
	if !slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return m.ID == old }) {
		t.Errorf("the old disk has lost its place: %v", list.Members)
	}
	n.Stay()
	s.must(n.Restart())
	s.whole(n)
}
