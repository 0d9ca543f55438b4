//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

// A torture run clogs most links only by chance, and has too few reads and read
// replicas for a round to skip its upstream. These runs fail unless they reach both.

const (
	congested = "swapline_network_congested"
	slowdown  = "swapline_lease_slowdown"
	shortcuts = "swapline_read_round_shortcuts_total"
)

func (s *stage) addReadReplicas(count int) (added []*node) {
	s.t.Helper()
	for range count {
		n, err := s.AddReadReplica()
		s.must(err)
		s.must(n.WaitHealthy(s.within(patience)))
		added = append(added, n)
	}
	return added
}

func (s *stage) awaitEveryVoter(name string, want float64) {
	s.t.Helper()
	for _, n := range s.Voters() {
		s.eventually(n.Name+" reports "+name, func() error {
			if got := s.metric(n, name); got != want {
				return fmt.Errorf("it is %v, want %v", got, want)
			}
			return nil
		})
	}
}

func (s *stage) pause(n *node, d time.Duration) {
	n.Pause()
	time.Sleep(d)
	n.Resume()
}

func TestPromisesHoldWhileEveryLinkIsClogged(t *testing.T) {
	s := startAlone(t, 5, wholeFiles...)
	s.addReadReplicas(2)
	s.underLoad(torture.Load{Rate: 500}, func() {
		for _, trouble := range []func(leader, follower *node){
			func(leader, _ *node) { s.must(leader.Restart()) },
			func(leader, _ *node) { s.pause(leader, longEnough) },
			func(_, follower *node) { s.Partition(cluster.BlackHole, follower) },
		} {
			leader, followers := s.roles()
			s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 200 * time.Millisecond, BytesPerSecond: 128 << 10})
			s.awaitEveryVoter(congested, 1)
			s.awaitEveryVoter(slowdown, 10)
			trouble(leader, followers[0])
			time.Sleep(2 * longEnough)
			s.Heal()
			s.awaitEveryVoter(congested, 0)
			s.awaitEveryVoter(slowdown, 1)
		}
	})
}

// fillRounds keeps a node's read rounds full, and checks nothing: recorded reads share those rounds.
func (s *stage) fillRounds(n *node) (disperse func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var readers sync.WaitGroup
	for range 200 {
		readers.Go(func() {
			for kv := pb.NewKVClient(n.Conn()); wait.Beat(ctx, 10*time.Millisecond); {
				_, _ = kv.Range(ctx, &pb.RangeRequest{Key: []byte("crowd")})
			}
		})
	}
	return func() { cancel(); readers.Wait() }
}

func TestPromisesHoldWhenRoundsSkipTheirUpstream(t *testing.T) {
	s := startAlone(t, 3, shortLog...)
	replicas := s.addReadReplicas(9) // two followers feed eight
	s.underLoad(torture.Load{Rate: 1200}, func() {
		for _, trouble := range []func(leaf *node){
			// The index arrives long before the entries that it names.
			func(leaf *node) {
				s.SetLinks(replicas, []*node{leaf}, cluster.Link{Delay: 60 * time.Millisecond})
			},
			func(leaf *node) { s.SetLinks(s.Voters(), []*node{leaf}, cluster.Link{Cut: cluster.BlackHole}) },
			// The voter that is asked has been left behind by the others.
			func(*node) {
				_, followers := s.roles()
				for _, n := range followers {
					s.SetLinks(s.Voters(), []*node{n}, cluster.Link{Cut: cluster.BlackHole})
					time.Sleep(longEnough)
					s.Heal()
				}
			},
			func(*node) { leader, _ := s.roles(); s.pause(leader, longEnough) },
		} {
			i := slices.IndexFunc(replicas, func(n *node) bool { return s.metric(n, "swapline_tree_depth") == 2 })
			if i < 0 {
				t.Fatal("no read replica is two hops from a voter")
			}
			disperse := s.fillRounds(replicas[i])
			s.awaitMetric(replicas[i], shortcuts, s.metric(replicas[i], shortcuts)+20)
			trouble(replicas[i])
			time.Sleep(longEnough)
			s.Heal()
			disperse()
			time.Sleep(longEnough)
		}
	})
}
