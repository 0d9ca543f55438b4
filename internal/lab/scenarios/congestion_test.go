//go:build faults || external

package scenarios

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// patientElections keeps a leader in office while a link's delay jumps.
const patientElections = "--election-timeout=20000"

// The leader still hears from its followers, but late: too late for any call to reach it.
//
// Promises: lease-11.
func TestCloggedLinksEndNoLiveLease(t *testing.T) {
	s := start(t, 3, patientElections)
	leader, followers := s.roles()
	const id, ttl = 1, 3
	s.grant(leader, id, ttl)
	s.keepAlive(id, followers...)
	s.SetLinks(followers, []*node{leader}, cluster.Link{Delay: 2100 * time.Millisecond})
	time.Sleep(3 * ttl * time.Second)
	s.Heal()
	s.throughout(time.Second, func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil })
}

// readEverywhere makes a read at each node at once, and returns the codes.
func (s *stage) readEverywhere() map[*node]codes.Code {
	var (
		reads sync.WaitGroup
		mu    sync.Mutex
		got   = map[*node]codes.Code{}
	)
	for _, n := range s.Nodes() {
		reads.Go(func() {
			_, err := s.tryGet(n, "saved", false)
			mu.Lock()
			defer mu.Unlock()
			got[n] = status.Code(err)
		})
	}
	reads.Wait()
	return got
}

// Clients retry Unavailable at once, which on a full network keeps it full.
func TestRefusalsInviteARetryOnlyIfAnotherReplicaWouldDoBetter(t *testing.T) {
	s := start(t, 5, patientElections)
	s.put(s.Node(0), "saved", "yes")
	_, followers := s.roles()
	slow, one := cluster.Link{Delay: 250 * time.Millisecond}, followers[:1]

	s.SetLinks(one, s.Nodes(), slow)
	s.throughout(2*time.Second, func() error {
		if code := s.readEverywhere()[one[0]]; code == codes.ResourceExhausted {
			return fmt.Errorf("a replica that is slow alone refused with %v", code)
		}
		return nil
	})

	everywhere := func(want codes.Code) func() error {
		return func() error {
			for n, code := range s.readEverywhere() {
				if code != want {
					return fmt.Errorf("%s answered %v", n.Name, code)
				}
			}
			return nil
		}
	}
	s.SetLinks(s.Nodes(), s.Nodes(), slow)
	s.eventually("every replica refuses for good", everywhere(codes.ResourceExhausted))
	s.Heal()
	s.eventually("every replica answers again", everywhere(codes.OK))
}

// The followers hear from their leader again before they have missed it, but it leads no more.
func TestALeaderThatIsSoonBackFromAPowerCutIsNoFullNetwork(t *testing.T) {
	s := start(t, 5, patientElections)
	s.put(s.Node(0), "saved", "yes")
	leader, followers := s.roles()
	leader.Vanish()
	s.run(leader)
	s.eventually("the followers answer again", func() (err error) {
		got := s.readEverywhere()
		for _, n := range followers {
			if got[n] == codes.ResourceExhausted {
				t.Fatalf("%s refused with %v", n.Name, got[n])
			} else if got[n] != codes.OK {
				err = fmt.Errorf("%s answered %v", n.Name, got[n])
			}
		}
		return err
	})
}
