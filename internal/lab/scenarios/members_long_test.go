//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (s *stage) members(n *node) pb.ClusterClient { return pb.NewClusterClient(n.Conn()) }

// Promises: join-2.
func TestExistingNeverFounds(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, Flags: []string{"--initial-cluster-state=existing"}})
	s.must(s.StartAll())
	s.serveNothing(s.Nodes()...)
}

// Wiped, a sole founder would found again beside the members that it had added.
func TestSoleFounderGrowsOnlyOnceItsFlagsAllow(t *testing.T) {
	s := start(t, 1)
	founder := s.Node(0)
	s.put(founder, "saved", "yes")
	second, err := s.AddMember()
	s.must(err)
	add := &pb.MemberAddRequest{PeerURLs: []string{second.PeerURL}}
	if _, err := s.members(founder).MemberAdd(s.within(patience), add); err == nil || !strings.Contains(err.Error(), "existing") {
		t.Fatalf("MemberAdd gave %v, want a refusal that names the fix", err)
	}
	founder.Kill()
	s.must(founder.StartWith([]string{"--initial-cluster-state=existing"}, nil))
	s.whole(founder)
	_, err = s.members(founder).MemberAdd(s.within(patience), add)
	s.must(err)
	s.run(second)
	s.whole(second)
	s.expect("saved", "yes", second)
}

func TestLearnerVotesOnlyOncePromoted(t *testing.T) {
	s := start(t, 3, shortLog...)
	s.fill(s.Node(0), "k/", 4*keptEntries, 100)
	learner, err := s.AddMember()
	s.must(err)
	added, err := s.members(s.Node(0)).MemberAdd(s.within(patience), &pb.MemberAddRequest{PeerURLs: []string{learner.PeerURL}, IsLearner: true})
	s.must(err)
	promote := func() error {
		_, err := s.members(s.Node(1)).MemberPromote(s.within(requestTimeout), &pb.MemberPromoteRequest{ID: added.Member.ID})
		return err
	}
	if promote() == nil {
		t.Fatal("promoted a learner that has never run")
	}
	s.run(learner)
	s.converged(s.Nodes()...)
	s.throughout(longEnough, func() error {
		if !s.status(learner).IsLearner {
			return errors.New("the learner was promoted unasked")
		}
		return nil
	})
	s.eventually("promotion", promote)
	s.lead(learner)
}

// Promises: trouble-8.
func TestRemovalThatWouldLoseTheQuorumIsRefused(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	healthy := s.whole(followers[0])
	followers[1].Kill()
	s.throughout(longEnough, func() error { s.put(leader, "saved", "yes"); return nil })
	if _, err := s.members(leader).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: healthy}); err == nil {
		t.Fatal("removed one of the two running voters")
	}
	s.put(leader, "saved", "still")
}

// Promises: disk-19.
func TestRemovedMemberCannotHealItsWayBack(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	removed := followers[0]
	_, err := s.members(leader).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: s.whole(removed)})
	s.must(err)
	s.must(errors.Join(removed.Wipe(), removed.Start()))
	s.throughout(longEnough, func() error {
		list, _ := s.members(leader).MemberList(s.within(requestTimeout), &pb.MemberListRequest{Linearizable: true})
		if _, err := s.tryGet(removed, "k", true); err == nil || len(list.GetMembers()) > 2 {
			return fmt.Errorf("the removed member is back: it serves: %v, members %v", err == nil, list.GetMembers())
		}
		return nil
	})
}

// A volume of another cluster, with its files' identities intact, turns up at a member's address.
//
// Promises: disk-19.
func TestDiskOfAnotherClusterIsKeptOut(t *testing.T) {
	s := start(t, 3)
	other := &stage{Cluster: clustertest.Start(t, cluster.Options{Size: 3}), t: t}
	s.put(s.Node(0), "saved", "ours")
	other.fill(other.Node(0), "k/", 100, 10)
	other.put(other.Node(0), "saved", "theirs")
	other.KillAll()

	stranger := s.Node(2)
	s.must(errors.Join(stranger.Wipe(), os.Rename(other.Node(2).DataDir, stranger.DataDir), stranger.Start()))
	s.throughout(longEnough, func() error {
		s.expect("saved", "ours", s.Node(0), s.Node(1))
		if value, err := s.tryGet(stranger, "saved", true); err == nil && value != "ours" {
			return fmt.Errorf("the stranger answered %q", value)
		}
		return nil
	})
	s.converged(s.Node(0), s.Node(1))
}
