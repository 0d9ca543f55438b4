//go:build faults

package scenarios

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Raft alone would take an election timeout to depose it, and its followers another to stand.
//
// Promises: lease-3.
func TestLeaderThatHearsNobodyIsGivenUp(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.put(leader, "k", "before")
	time.Sleep(settling)
	s.SetLinks(followers, []*node{leader}, cluster.Link{Cut: cluster.BlackHole})
	s.eventually("the others serve", func() error { _, err := s.tryGet(followers[0], "k", false); return err })
	if !strings.Contains(followers[0].Log()+followers[1].Log(), "the leader hears no majority") {
		t.Error("the voters waited for the election timeout")
	}
}

// Promises: slow-5.
func TestAPauseOfAllFollowersCausesNoElection(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	time.Sleep(settling)
	same := s.sameTerm(leader)
	for _, n := range followers {
		n.Pause()
	}
	time.Sleep(600 * time.Millisecond)
	for _, n := range followers {
		n.Resume()
	}
	s.throughout(time.Second, same)
}

// sameTerm returns a check that the node's term is still the present one.
func (s *stage) sameTerm(n *node) func() error {
	term := s.status(n).RaftTerm
	return func() error {
		if now := s.status(n).RaftTerm; now != term {
			return fmt.Errorf("the term went from %d to %d", term, now)
		}
		return nil
	}
}

// Promises: write-3.
func TestWriteOutlastsALeaderThatGetsNoLargePackets(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			s := start(t, voters)
			leader, followers := s.roles()
			s.put(followers[0], "k", "small")
			s.SetLinks(followers, []*node{leader}, cluster.Link{LargestPacket: 1200})
			value := make([]byte, 4000)
			rand.Read(value)
			_, err := pb.NewKVClient(followers[0].Conn()).Put(s.within(30*time.Second), &pb.PutRequest{Key: []byte("k"), Value: value})
			s.must(err)
		})
	}
}

// No voter has a large write to pass on, as when all clients are at read replicas.
func TestIdleLeaderThatGetsNoLargePacketsHandsOver(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.SetLinks(followers, []*node{leader}, cluster.Link{LargestPacket: 1200})
	s.awaitLog(leader, "most voters' calls do not arrive")
}

func TestLeaderStaysIfNoVoterGetsLargePackets(t *testing.T) {
	s := start(t, 3)
	leader, _ := s.roles()
	time.Sleep(settling)
	same := s.sameTerm(leader)
	s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{LargestPacket: 8000})
	s.throughout(15*time.Second, same)
}

func TestPriorityReturnsNoLeadToAVoterThatGetsNoLargePackets(t *testing.T) {
	priorities := []int{10, 0, 0}
	s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", priorities[i])} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	preferred := s.awaitLeaderAmong(s.Node(0))
	s.put(s.Node(1), "k", "small")
	s.SetLinks(s.Others(preferred), []*node{preferred}, cluster.Link{LargestPacket: 1200})
	s.awaitLog(preferred, "most voters' calls do not arrive")
	time.Sleep(6 * time.Second) // a large write before the lead returns would leave the voter behind
	value := make([]byte, 4000)
	rand.Read(value)
	_, err := pb.NewKVClient(s.Node(1).Conn()).Put(s.within(5*time.Second), &pb.PutRequest{Key: []byte("k"), Value: value})
	if err != nil {
		leader, _ := s.roles()
		t.Errorf("%s is blocked and %s leads: %v", preferred.Name, leader.Name, err)
	}
	s.SetLinks(s.Others(preferred), []*node{preferred}, cluster.Link{})
	s.awaitLeaderAmong(preferred)
}

func TestLeadPassesOverABlockedVoterToTheNextPriority(t *testing.T) {
	priorities := []int{0, 5, 9}
	s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", priorities[i])} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	last, next, blocked := s.Node(0), s.Node(1), s.awaitLeaderAmong(s.Node(2))
	s.put(last, "k", "small")
	s.SetLinks(s.Others(blocked), []*node{blocked}, cluster.Link{LargestPacket: 1200})
	s.awaitLog(blocked, "most voters' calls do not arrive")
	s.awaitLeaderAmong(next)
	status, err := pb.NewMaintenanceClient(last.Conn()).Status(s.within(patience), &pb.StatusRequest{})
	s.must(err)
	_, err = pb.NewMaintenanceClient(next.Conn()).MoveLeader(s.within(patience), &pb.MoveLeaderRequest{TargetID: status.Header.MemberId})
	s.must(err)
	s.awaitLeaderAmong(next)
}

func (s *stage) putFullPackets(at *node) {
	s.t.Helper()
	value := make([]byte, 4000)
	rand.Read(value)
	_, err := pb.NewKVClient(at.Conn()).Put(s.within(30*time.Second), &pb.PutRequest{Key: []byte("k"), Value: value})
	s.must(err)
}

// Promises: write-3.
func TestLeadLeavesAPreferredZoneThatGetsNoLargePackets(t *testing.T) {
	priorities := []int{10, 10, 1, 1, 1}
	s := layOut(t, cluster.Options{Size: 5, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", priorities[i])} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	zone, others := s.Nodes()[:2], s.Nodes()[2:]
	s.awaitLeaderAmong(zone...)
	s.SetLinks(others, zone, cluster.Link{LargestPacket: 1200})
	s.awaitLeaderAmong(others...)
	time.Sleep(6 * time.Second) // in which a priority would bring it back
	s.putFullPackets(others[0])
}

// Promises: write-3.
func TestReadReplicaLeavesAnUpstreamThatGetsNoLargePackets(t *testing.T) {
	s := start(t, 3)
	replica := s.addReadReplicas(1)[0]
	s.put(replica, "k", "small")
	s.SetLinks([]*node{replica}, []*node{s.upstreamOf(replica)}, cluster.Link{LargestPacket: 1200})
	for range 3 {
		s.putFullPackets(replica)
	}
}

// Its feed has only small messages while nothing is written under its prefix.
//
// Promises: read-11.
func TestPartialReplicaLeavesAnUpstreamWhoseLargePacketsAreLost(t *testing.T) {
	s := start(t, 3)
	replica, err := s.AddPartialReplica("held/")
	s.must(err)
	s.must(replica.WaitHealthy(s.within(patience)))
	s.put(replica, "k", "small")
	s.SetLinks([]*node{s.upstreamOf(replica)}, []*node{replica}, cluster.Link{LargestPacket: 1200})
	s.putFullPackets(s.Node(0))
	s.eventually("a read outside its prefix", func() error {
		_, err := pb.NewKVClient(replica.Conn()).Range(s.within(requestTimeout), &pb.RangeRequest{Key: []byte("k")})
		return err
	})
}
