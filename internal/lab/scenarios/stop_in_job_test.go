//go:build faults

package scenarios

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// stopLeaderInJob returns the first error of the job's write, and of one that waits for it at each follower, and that of one at the leader.
// The job takes a round trip between the voters for about every 1,500 keys.
func stopLeaderInJob(t *testing.T, keys int64, delay time.Duration) (others, own error) {
	t.Helper()
	s, _ := startCrowdedLease(t, keys, "deletion")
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
	s.Heal()
	others = writes.Wait()
	return others, own
}

func TestStoppingTheLeaderDuringAJobFailsNoWrite(t *testing.T) {
	if err := errors.Join(stopLeaderInJob(t, 75_000, 90*time.Millisecond)); err != nil {
		t.Error(err)
	}
}

func TestStoppingTheLeaderEarlyInAVeryLongJobFailsNoWrite(t *testing.T) {
	others, own := stopLeaderInJob(t, 400_000, 300*time.Millisecond)
	if others != nil {
		t.Error(others)
	}
	knownbug.Fails(t, own)
}
