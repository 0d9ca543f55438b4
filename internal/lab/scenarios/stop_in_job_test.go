//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// stopLeaderInJob returns the first error of the job's write, and of one that waits for it at each follower, and that of one at the leader.
// The job takes a round trip between the voters for about every 1,500 keys.
func (s *stage) stopLeaderInJob(delay time.Duration, afterTheStop func()) (others, own error) {
	t := s.t
	t.Helper()
	leader, followers := s.roles()
	s.SetLinks(s.Voters(), s.Voters(), cluster.Link{Delay: delay})
	var writes errgroup.Group
	writes.Go(func() error { return endings["deletion"](t.Context(), followers[0]) })
	s.awaitMetric(leader, jobRunning, 1)
	for _, n := range s.Nodes() {
		kv := pb.NewKVClient(n.Conn())
		writes.Go(func() error {
			_, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte(n.Name)})
			if n == leader {
				own, err = err, nil
			}
			return err
		})
	}
	time.Sleep(500 * time.Millisecond)
	began := time.Now()
	s.must(leader.Terminate(s.within(30 * time.Second)))
	t.Log("the stop took", time.Since(began))
	afterTheStop()
	others = writes.Wait()
	return others, own
}

func TestStoppingTheLeaderDuringAJobFailsNoWrite(t *testing.T) {
	s, _ := startCrowdedLease(t, 75_000, "deletion")
	if err := errors.Join(s.stopLeaderInJob(90*time.Millisecond, func() {})); err != nil {
		t.Error(err)
	}
}

// The job is held until the leader has exited, and then takes longer than a write is given.
func TestStoppingTheLeaderEarlyInAVeryLongJobFailsNoWrite(t *testing.T) {
	s := startTroubledAlone(t, cluster.Options{Size: 3})
	s.crowdOneLease(30_000, "deletion")
	others, own := s.stopLeaderInJob(300*time.Millisecond, s.holdJobs())
	if others != nil {
		t.Error(others)
	}
	knownbug.Fails(t, own)
}

func TestWritesBehindAVeryLongJobMoveFromAReplicaThatStops(t *testing.T) {
	const count = 30
	s := startTroubledAlone(t, cluster.Options{Size: 3})
	s.crowdOneLease(30_000, "deletion")
	leader, followers := s.roles()
	client, release := s.goClient(s.Nodes()...), s.holdJobs()
	var writes errgroup.Group
	writes.Go(func() error { return endings["deletion"](t.Context(), followers[0]) })
	s.awaitMetric(leader, jobRunning, 1)
	for i := range count {
		writes.Go(func() error {
			_, err := client.Put(t.Context(), fmt.Sprint("waiting/", i), "")
			return err
		})
		time.Sleep(20 * time.Millisecond) // so that they take all connections in turn
	}
	s.must(leader.Terminate(s.within(30 * time.Second)))
	release()
	s.must(writes.Wait())
	written, err := client.Get(s.within(patience), "waiting/", clientv3.WithPrefix())
	s.must(err)
	if len(written.Kvs) != count || slices.ContainsFunc(written.Kvs, func(kv *mvccpb.KeyValue) bool { return kv.Version != 1 }) {
		t.Errorf("%d puts left %v", count, written.Kvs)
	}
}
