//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// installedOnce requires each node's present process to have installed exactly one snapshot.
func (s *stage) installedOnce(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.awaitMetric(n, installs, 1) // it is counted just after it shows
		if got := s.metric(n, installs); got != 1 {
			s.t.Errorf("%s installed %v snapshots, want 1", n.Name, got)
		}
	}
}

// Nothing is written after the snapshots, so the index that the replicas agree on is theirs.
//
// Promises: swap-1.
func TestTwoReplicasInstallAtOnceAndRestartThere(t *testing.T) {
	s := start(t, 5, shortLog...)
	leader, followers := s.roles()
	behind := followers[:2]
	s.lag(behind...)
	s.put(leader, "saved", "while they were away")
	s.Heal()
	s.converged(s.Nodes()...)
	s.installedOnce(behind...)

	index := s.status(behind[0]).RaftAppliedIndex
	s.Partition(cluster.Reset, behind...)
	s.must(behind[0].Restart())
	if got := s.status(behind[0]).RaftAppliedIndex; got != index {
		t.Errorf("restarted at index %d after installing a snapshot at %d", got, index)
	}
	s.Heal()
	s.expect("saved", "while they were away", behind...)
}

// A deposed leader's log reaches past the snapshot, with entries that never committed.
func TestInstallDropsADivergentTail(t *testing.T) {
	s := start(t, 3, shortLog...)
	deposed, followers := s.roles()
	s.Partition(cluster.Reset, deposed)
	var writers errgroup.Group
	for i := range 12 * keptEntries {
		writers.Go(func() error {
			if _, err := s.tryPut(deposed, &pb.PutRequest{Key: []byte("tail"), Value: fmt.Append(nil, i)}); err == nil {
				return fmt.Errorf("a leader without a majority acknowledged write %d", i)
			}
			return nil
		})
	}
	s.must(writers.Wait())
	s.lag(deposed)
	s.Heal()
	s.converged(s.Nodes()...)
	s.installedOnce(deposed)

	term := s.status(deposed).RaftTerm
	s.KillAll()
	s.run(deposed)
	if got := s.status(deposed).RaftTerm; got < term {
		t.Errorf("the term went back from %d to %d", term, got)
	}
	s.run(followers[0])
	s.lead(deposed)
	s.expect("tail", "", deposed, followers[0])
}

func TestAReturningReplicaIsSentOnlyWhatItLacks(t *testing.T) {
	const values, size = 160, 100 << 10
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "filler/", values, size)
	s.converged(s.Nodes()...)
	s.must(behind.Terminate(s.within(patience))) // which flushes its file
	s.lag(behind)
	s.Heal()
	s.run(behind)
	s.converged(s.Nodes()...)
	s.installedOnce(behind)
	const sentBytes = "swapline_snapshot_sent_bytes_total"
	if sent := s.metric(leader, sentBytes) + s.metric(followers[1], sentBytes); sent > values*size/4 {
		t.Errorf("%.0f bytes were sent to a replica that had %d", sent, values*size)
	}
}
