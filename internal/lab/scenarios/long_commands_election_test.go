//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// readsGoOn requires each node to answer reads, from now until it shows the revision after before.
func (s *stage) readsGoOn(before int64, nodes ...*node) {
	s.t.Helper()
	readers, ctx := errgroup.WithContext(s.within(patience))
	began := time.Now()
	for _, n := range nodes {
		readers.Go(func() error {
			var gap time.Duration
			var earlier int
			for last := began; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				reply, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: crowdKey(0)})
				if gap = max(gap, time.Since(last)); err != nil {
					continue
				}
				if last = time.Now(); reply.Header.Revision > before {
					break
				}
				earlier++
			}
			s.t.Logf("%s: the command took %v, and reads stopped for at most %v", n.Name, time.Since(began), gap)
			if gap > longestReadGap || earlier == 0 {
				return fmt.Errorf("%s answered %d reads before the command, and none for %v", n.Name, earlier, gap)
			}
			return ctx.Err()
		})
	}
	s.must(readers.Wait())
}

func TestReadsGoOnWhenTheLeaderFailsInsideALongCommand(t *testing.T) {
	for name, fail := range leaderFailures {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := startCrowded(t, 100_000)
			kv, before := pb.NewKVClient(leader.Conn()), s.put(leader, "mark", "")
			s.begin(func(ctx context.Context) { _, _ = kv.Txn(ctx, compareCrowd()) }, followers...)
			fail(s, leader)
			s.readsGoOn(before, followers...)
			s.expect("compared", "yes", followers...)
		})
	}
}

// The follower that is paused begins the command only after the others have shown it, and then leads.
func TestANewLeaderHoldsNoReadBelowALongCommandThatWasShown(t *testing.T) {
	s, leader, followers := startCrowded(t, 50_000)
	slow := followers[0]
	id := s.whole(slow)
	slow.Pause()
	_, err := pb.NewKVClient(leader.Conn()).Txn(s.within(patience), compareCrowd())
	s.must(err)
	slow.Resume()
	s.eventually("the slow follower leads", func() error {
		if s.status(slow).Leader == id {
			return nil
		}
		_, err := pb.NewMaintenanceClient(leader.Conn()).MoveLeader(s.within(requestTimeout), &pb.MoveLeaderRequest{TargetID: id})
		return err
	})
	s.expect("compared", "yes", slow)
}

// The followers run for three fifths of the time, so the leader finishes first. It dies as soon as it shows the command.
func TestReadsGoOnWhenTheFirstToFinishALongCommandDies(t *testing.T) {
	s, leader, followers := startCrowded(t, 150_000)
	kv := pb.NewKVClient(leader.Conn())
	s.begin(func(ctx context.Context) { _, _ = kv.Txn(ctx, compareCrowd()) }, followers...)
	s.eventually("the leader shows it", func() error {
		for range 3 {
			for _, n := range followers {
				n.Pause()
			}
			time.Sleep(25 * time.Millisecond)
			for _, n := range followers {
				n.Resume()
			}
			time.Sleep(35 * time.Millisecond)
		}
		if value, err := s.tryGet(leader, "compared", true); value == "" {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	leader.Kill()
	killed := time.Now()
	s.expect("compared", "yes", followers...)
	if gap := time.Since(killed); gap > longestReadGap {
		t.Errorf("reads stopped for %v", gap)
	} else {
		t.Logf("reads stopped for %v", gap)
	}
}
