//go:build faults

package scenarios

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestManyShortLeasesOutlastAJobOnAStarvedLeader(t *testing.T) {
	const leases, ttl = 40_000, 3
	s := startAlone(t, 3)
	leader, _ := s.roles()
	s.fillCrowd(leader, *crowdSize, 0)
	leader, followers := s.roles()
	held, givenUp := s.holdManyLeases(followers[0], leases, ttl)
	time.Sleep(ttl * time.Second)
	before := givenUp.Load()
	t.Logf("%d leases were granted, and %d given up before the job", held, before)

	ctx, cancel := context.WithCancel(t.Context())
	deleted := make(chan error, 1)
	go func() { deleted <- endings["deletion"](ctx, leader) }()
	starve(leader, 14*time.Second)
	time.Sleep(ttl * time.Second)
	cancel()
	t.Logf("the deletion, which need not have ended, returned %v", <-deleted)

	if lost := givenUp.Load() - before; lost > 0 {
		t.Errorf("the client gave up %d of %d leases", lost, held-before)
	}
}

func TestManyShortLeasesOutlastALeaderThatHardlyRuns(t *testing.T) {
	const leases, ttl = 40_000, 3
	s := startAlone(t, 3)
	leader, followers := s.roles()
	held, givenUp := s.holdManyLeases(followers[0], leases, ttl)
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && givenUp.Load() == 0; time.Sleep(time.Millisecond) {
		leader.Pause()
		time.Sleep(70 * time.Millisecond)
		leader.Resume()
	}
	var fault error
	if lost := givenUp.Load(); lost > 0 {
		fault = fmt.Errorf("the client gave up %d of %d leases", lost, held)
	}
	knownbug.FailsAtTimes(t, fault)
}

// starve lets a node run for a twelfth of the time, in turns too short for an election. Unlike busy loops, it spares other tests.
func starve(n *node, d time.Duration) {
	const turn = 5 * time.Millisecond
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(turn) {
		n.Pause()
		time.Sleep(11 * turn)
		n.Resume()
	}
}

// holdManyLeases has one Go client keep leases alive until the test ends. A slow machine gets fewer than were wanted.
func (s *stage) holdManyLeases(n *node, wanted, ttl int64) (held int64, givenUp *atomic.Int64) {
	s.t.Helper()
	client := clustertest.Client(s.t, clientv3.Config{Endpoints: []string{n.ClientURL}})
	ctx := s.within(20 * time.Second)
	givenUp = new(atomic.Int64)
	var (
		asked, granted atomic.Int64
		granting       sync.WaitGroup
	)
	for range 64 {
		granting.Go(func() {
			for ctx.Err() == nil && asked.Add(1) <= wanted {
				lease, err := client.Grant(ctx, ttl)
				if err != nil {
					continue
				}
				answers, err := client.KeepAlive(s.t.Context(), lease.ID)
				if err != nil {
					continue
				}
				granted.Add(1)
				go func() {
					for open := true; open; {
						_, open = <-answers
					}
					givenUp.Add(1)
				}()
			}
		})
	}
	granting.Wait()
	if granted.Load() == 0 {
		s.t.Fatal("no lease was granted")
	}
	return granted.Load(), givenUp
}
