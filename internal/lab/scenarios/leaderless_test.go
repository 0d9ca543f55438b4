//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The leader's own watchers resume elsewhere within a millisecond, in the middle of the election.
//
// Promises: slow-6.
func TestLosingTheLeaderEndsNoWatchAndFailsNoCallForNoLeader(t *testing.T) {
	for name, stop := range map[string]func(*stage, *node){
		"crash":   func(_ *stage, n *node) { n.Kill() },
		"restart": func(s *stage, n *node) { s.must(n.Terminate(s.within(patience))) },
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3, "--election-timeout=5000")
			// So the election outlasts the time for which a read waits for a leader.
			s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 40 * time.Millisecond})
			leader, followers := s.roles()
			ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(s.within(patience)))
			var callers sync.WaitGroup
			defer callers.Wait()
			defer cancel()
			var watches []clientv3.WatchChan
			for range 20 {
				watch := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()}).Watch(ctx, "key", clientv3.WithCreatedNotify())
				created := <-watch
				s.must(created.Err())
				watches = append(watches, watch)
			}
			for _, n := range followers {
				callers.Go(func() { callUntil(ctx, t, n) })
			}

			stop(s, leader)
			s.run(leader)
			written := s.put(followers[0], "key", "after")
			for _, watch := range watches {
				got := <-watch
				for got.IsProgressNotify() && got.Header.Revision < written { // which comes before a move
					got = <-watch
				}
				if len(got.Events) == 0 {
					t.Errorf("a watch got no event, but revision %d and the error %v", got.Header.GetRevision(), got.Err())
				}
			}
		})
	}
}

// callUntil reads and writes until ctx ends, with no retries to hide a refusal.
func callUntil(ctx context.Context, t *testing.T, n *node) {
	kv, leases := pb.NewKVClient(n.Conn()), pb.NewLeaseClient(n.Conn())
	var callers sync.WaitGroup
	defer callers.Wait()
	for name, call := range map[string]func() error{
		"read":         func() error { _, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("other")}); return err },
		"write":        func() error { _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("other")}); return err },
		"time to live": func() error { _, err := leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1}); return err },
	} {
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if errors.Is(call(), rpctypes.ErrGRPCNoLeader) {
					t.Errorf("%s refused a %s for having no leader", n.Name, name)
					return
				}
			}
		})
	}
}
