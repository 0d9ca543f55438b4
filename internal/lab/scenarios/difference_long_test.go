//go:build faults

package scenarios

import (
	"errors"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// startHolding returns a cluster, and a follower whose file has fileBytes of values.
func startHolding(t *testing.T) (*stage, *node) {
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	s.converged(s.Nodes()...)
	_, err := pb.NewMaintenanceClient(followers[0].Conn()).Defragment(s.within(patience), &pb.DefragmentRequest{}) // which flushes
	s.must(err)
	return s, followers[0]
}

// returnAndMeasure lets a lagging node back, and returns the bytes that were sent for its one install.
func (s *stage) returnAndMeasure(behind *node) float64 {
	s.t.Helper()
	sent, installed := s.sentBytes(s.Nodes()...), s.metric(behind, installs)
	s.Heal()
	s.awaitMetric(behind, installs, installed+1)
	s.converged(s.Nodes()...)
	if got := s.metric(behind, installs) - installed; got != 1 {
		s.t.Errorf("%v installs, want 1", got)
	}
	s.noStagedFiles()
	return s.sentBytes(s.Nodes()...) - sent
}

func TestReturningReplicaIsSentOnlyWhatItMissed(t *testing.T) {
	s, behind := startHolding(t)
	s.miss(behind, "k/", fileBytes>>16/8, 1<<16)
	_, err := pb.NewKVClient(s.Others(behind)[0].Conn()).Compact(s.within(patience),
		&pb.CompactionRequest{Revision: s.put(s.Others(behind)[0], "last", ""), Physical: true})
	s.must(err)
	if sent := s.returnAndMeasure(behind); sent > fileBytes/4 {
		t.Errorf("%v bytes were sent to a replica that lacked %d", sent, fileBytes/8)
	}
}

func TestDamageInTheOldFileDoesNotReachTheNew(t *testing.T) {
	s, behind := startHolding(t)
	member := s.status(behind).Header.MemberId
	s.lag(behind)
	// The scrub begins with the newest records, and takes seconds to get this far.
	path, err := backend.NewestFile(behind.DataDir + "/replica/state")
	s.must(err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	s.must(err)
	_, err = file.WriteAt([]byte(time.Now().String()), fileBytes/8)
	s.must(errors.Join(err, file.Close()))
	if sent := s.returnAndMeasure(behind); sent > fileBytes/2 {
		t.Errorf("%v bytes were sent to mend one record", sent)
	}
	s.awaitLog(behind, "cannot be made from the old file")
	if got := s.status(behind).Header.MemberId; got != member {
		t.Errorf("member %x came back as %x", member, got)
	}
}

func TestWholeFileSurvivesInterruptions(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 5, Flags: shortLog, Command: []string{clustertest.Binary(t), "bench", "serve"}})
	s.must(s.StartAll())
	s.underLoad(steadyLoad, func() {
		s.whole(s.Nodes()...)
		_, followers := s.roles()
		behind := followers[0]
		s.beginTransfer(behind)
		s.must(s.donor().Restart())
		s.awaitMetric(behind, received, fileBytes/2)
		s.Partition(cluster.Reset, behind)
		s.Heal()
		s.caughtUp(behind)
		if got := s.metric(behind, reused); got != 0 {
			t.Errorf("%v bytes came from the old file", got)
		}
	})
	s.noStagedFiles()
}
