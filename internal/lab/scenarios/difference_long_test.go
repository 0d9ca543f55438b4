//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

const reused = "swapline_snapshot_reused_bytes_total"

// fillSmall writes that many bytes in small values, whose outlines take a slow link a while.
func (s *stage) fillSmall(n *node, prefix string, bytes int) {
	s.t.Helper()
	const size, together = 1 << 10, 128
	noise := rand.NewChaCha8([32]byte{})
	for first := 0; first < bytes/size; first += together {
		txn := new(pb.TxnRequest)
		for i := range together {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s%06d", prefix, first+i), Value: make([]byte, size)}
			_, _ = noise.Read(put.Value)
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		s.eventually("small values are written", func() error {
			_, err := pb.NewKVClient(n.Conn()).Txn(s.within(patience), txn)
			return err
		})
	}
}

// beginDifference returns once a node has begun to fill in a file from its own. What it has missed keeps the transfer going.
func (s *stage) beginDifference(n *node) {
	s.t.Helper()
	s.must(n.Terminate(s.within(patience))) // which flushes its file
	s.fill(s.Others(n)[0], "missed/", 64, 1<<16)
	s.lag(n)
	s.SetLinks(s.Others(n), []*node{n}, cluster.Link{BytesPerSecond: 128 << 10, PacketBytes: 4 << 10})
	s.SetLinks([]*node{n}, s.Others(n), cluster.Link{})
	s.run(n)
	s.awaitMetric(n, reused, 1)
}

// Other tests that hold a transfer on a slow link have it send whole files.
func TestADifferenceSurvivesInterruption(t *testing.T) {
	t.Parallel()
	cut := func(how cluster.Cut, lasts time.Duration) func(*stage, *node) {
		return func(s *stage, behind *node) { s.Partition(how, behind); time.Sleep(lasts) }
	}
	killDonor := func(s *stage, _ *node) { s.must(s.donor().Restart()) }
	for name, c := range map[string]struct {
		interrupt   func(s *stage, behind *node)
		readReplica bool
		compacts    bool
	}{
		"links reset":                  {interrupt: cut(cluster.Reset, 100*time.Millisecond)},
		"links silent":                 {interrupt: cut(cluster.BlackHole, 4*time.Second)},
		"donor killed":                 {interrupt: killDonor},
		"a read replica's links reset": {interrupt: cut(cluster.Reset, 100*time.Millisecond), readReplica: true},
		"a read replica's donor dies":  {interrupt: killDonor, readReplica: true},
		"receiver killed":              {interrupt: func(s *stage, behind *node) { s.must(behind.Restart()) }},
		"leader killed":                {interrupt: func(s *stage, _ *node) { leader, _ := s.roles(); s.must(leader.Restart()) }},
		"leader moved": {interrupt: func(s *stage, behind *node) {
			leader, _ := s.roles()
			s.lead(s.Others(leader, behind)[0])
		}},
		"donor wiped": {interrupt: func(s *stage, _ *node) { donor := s.donor(); s.must(errors.Join(donor.Wipe(), donor.Start())) }},
		"the next donor has compacted": {compacts: true, interrupt: func(s *stage, behind *node) {
			kv := pb.NewKVClient(s.Others(s.donor(), behind)[0].Conn())
			last, err := kv.Range(s.within(patience), &pb.RangeRequest{Key: []byte("overwritten")})
			s.must(err)
			_, err = kv.Compact(s.within(patience), &pb.CompactionRequest{Revision: last.Kvs[0].ModRevision, Physical: true})
			s.must(errors.Join(err, s.donor().Restart()))
		}},
		"donor paused": {interrupt: func(s *stage, behind *node) {
			donor := s.donor()
			donor.Pause()
			s.Heal()
			s.caughtUp(behind)
			donor.Resume()
		}},
		"both defragment": {interrupt: func(s *stage, behind *node) {
			for _, n := range []*node{behind, s.donor()} {
				_, _ = pb.NewMaintenanceClient(n.Conn()).Defragment(s.within(patience), &pb.DefragmentRequest{}) // an install may cancel it
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 5, shortLog...)
			leader, followers := s.roles()
			behind := followers[0]
			s.fillSmall(leader, "held/", fileBytes)
			if c.compacts {
				s.fillSmall(leader, "held/", fileBytes/4)
				s.put(leader, "overwritten", "")
			}
			if c.readReplica {
				var err error
				behind, err = s.AddReadReplica()
				s.must(err)
				s.awaitMetric(behind, installs, 1)
			}
			s.converged(s.Nodes()...)
			s.underLoad(torture.Load{Rate: 100, OthersCompact: c.compacts}, func() {
				s.beginDifference(behind)
				c.interrupt(s, behind)
				s.Heal()
				s.caughtUp(behind)
			})
			s.converged(s.Nodes()...)
			if got := s.metric(behind, reused); got < fileBytes/2 {
				t.Errorf("%.0f bytes were reused, of %d", got, fileBytes)
			}
			s.noStagedFiles()
		})
	}
}
