package scenarios

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const balanced = "swapline_watch_streams_balanced_total"

// An audience is stock clients that each watch one key, which is written all the time.
type audience struct {
	*stage
	// heard has each client's last revision. Nothing else is written, so each must hear them all.
	heard       []*atomic.Int64
	stopWriting func() (last int64)
}

func (s *stage) newAudience(writers ...*node) *audience {
	ctx, cancel := context.WithCancel(s.t.Context())
	var writing sync.WaitGroup
	writer := s.stockClient(writers...)
	writing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, _ = writer.Put(ctx, "news", "") // it may fail while a replica stops
		}
	})
	s.t.Cleanup(writing.Wait)
	return &audience{stage: s, stopWriting: func() int64 {
		cancel()
		writing.Wait()
		return s.put(writers[0], "news", "last")
	}}
}

func (s *stage) stockClient(nodes ...*node) *clientv3.Client {
	var endpoints []string
	for _, n := range nodes {
		endpoints = append(endpoints, n.ClientURL)
	}
	return clustertest.Client(s.t, clientv3.Config{Endpoints: endpoints})
}

func (a *audience) add(count int, nodes ...*node) {
	for range count {
		heard := new(atomic.Int64)
		a.heard = append(a.heard, heard)
		events := a.stockClient(nodes...).Watch(a.t.Context(), "news", clientv3.WithCreatedNotify())
		heard.Store((<-events).Header.Revision)
		go func() {
			for response := range events {
				for _, event := range response.Events {
					heard.CompareAndSwap(event.Kv.ModRevision-1, event.Kv.ModRevision) // so a missed event stops it for good
				}
			}
		}()
	}
}

func (a *audience) missedNothing() {
	a.t.Helper()
	last := a.stopWriting()
	a.eventually("every client has every event", func() error {
		if i := slices.IndexFunc(a.heard, func(heard *atomic.Int64) bool { return heard.Load() < last }); i >= 0 {
			return fmt.Errorf("client %d is at revision %d of %d", i, a.heard[i].Load(), last)
		}
		return nil
	})
}

func (a *audience) evenOut(nodes ...*node) {
	a.t.Helper()
	mean := float64(len(a.heard)) / float64(len(nodes))
	a.eventually("all are within a fifth of the mean", func() error {
		var counts []float64
		for _, n := range nodes {
			counts = append(counts, a.metric(n, "swapline_watch_streams"))
		}
		if slices.Min(counts) < 0.8*mean || slices.Max(counts) > 1.2*mean {
			return fmt.Errorf("they have %v", counts)
		}
		return nil
	})
}

func TestWatchesEvenOutAfterTheLeaderRestarts(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	a := s.newAudience(followers...)
	a.add(60, s.Nodes()...)
	s.must(leader.Terminate(s.within(patience)))
	s.run(leader)
	s.whole(leader)
	a.evenOut(s.Nodes()...)
	a.missedNothing()
}

// They hang under different voters, so only the tree's sums can show them the mean.
func TestWatchesEvenOutAmongReadReplicas(t *testing.T) {
	s := start(t, 3, "--fan-out=1")
	var readers []*node
	for range 3 {
		reader, err := s.AddReadReplica()
		s.must(err)
		readers = append(readers, reader)
	}
	s.must(s.WaitHealthy(s.within(patience)))
	a := s.newAudience(s.Voters()...)
	a.add(60, readers...)
	s.must(readers[0].Wipe())
	s.run(readers[0])
	a.evenOut(readers...)
	a.missedNothing()
}

func TestAClientWithOneEndpointIsMovedOnceAndOneThatCannotResumeNever(t *testing.T) {
	const clients = 33
	s := start(t, 3)
	crowded := s.Node(0)
	a := s.newAudience(s.Node(1))
	a.add(clients, crowded)
	simple := s.watch(crowded, &pb.WatchCreateRequest{Key: []byte("news")})
	s.awaitMetric(crowded, balanced, clients)
	s.throughout(longEnough, func() error {
		if moves := s.metric(crowded, balanced); moves > clients {
			return fmt.Errorf("%d clients were moved %v times", clients, moves)
		}
		return nil
	})
	a.missedNothing()
	s.revisionsUpTo(simple, s.put(crowded, "news", "once more"))
}
