//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// watchThroughARollback has a reader first reach only a neighbour, whose file is past its index and short of its revision.
func (s *stage) watchThroughARollback(flags ...string) {
	t, voter := s.t, s.Node(0)
	s.whole(voter)
	disk := s.stopAndSave(voter)[0]
	s.startWith(voter, flags...)
	neighbour := s.startReader()
	reader, err := s.AddReadReplica(voter, neighbour)
	s.must(err)
	s.fill(voter, "lost/", lostWrites, 1)
	s.put(voter, "saved", "before the rollback")
	s.expectApplied("saved", "before the rollback", reader)
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{reader.ClientURL}})
	watch := func() clientv3.WatchChan {
		events := client.Watch(s.within(patience), "saved", clientv3.WithCreatedNotify())
		<-events
		return events
	}
	before := watch()

	s.Partition(cluster.Reset, reader)
	s.must(neighbour.Wipe())
	voter.Kill()
	s.must(disk.RollBack())
	for range 2 { // so that the new history has the later term
		voter.Kill()
		s.startWith(voter, flags...)
		s.put(voter, "saved", "after the rollback")
	}
	for range 2 * lostWrites {
		_, err := pb.NewLeaseClient(voter.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 600})
		s.must(err)
	}
	s.run(neighbour)
	s.expect("saved", "after the rollback", neighbour)
	s.SetLinks([]*node{reader, neighbour}, []*node{reader, neighbour}, cluster.Link{})
	s.serveNothing(reader)
	if s.Heal(); len(flags) == 0 { // no epoch of the third version shows which history lost writes
		s.acceptLoss(voter)
	}

	response := <-before
	for response.IsProgressNotify() {
		response = <-before
	}
	if !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch from the lost history got %+v, want to hear that it must read afresh", response)
	}
	s.expect("saved", "after the rollback", reader)
	s.kept(reader, "*")
	after := watch()
	s.put(voter, "saved", "once more")
	if response := <-after; len(response.Events) != 1 {
		t.Errorf("a new watch got %+v, want the next write", response)
	}
}

const forkSeen = "swapline_fork_seen"

// The voter's disk and counter are those of a run without the later writes, and it has answered before the reader is back.
func TestVotersThatAreAllRevertedWithTheirCountersLoseNoWrite(t *testing.T) {
	s := start(t, 1)
	r := s.rollBackUnder(s.startReader(), 0, 0)
	if s.metric(r.voter, forkSeen) != 0 {
		t.Error("the voter reports a fork before it has met one")
	}
	r.overtake()
	s.run(r.reader)
	s.awaitMetric(r.voter, forkSeen, 1)
	s.awaitLog(r.voter, "may have acknowledged writes that the other lacks")
	s.acceptLoss(r.voter)
	s.kept(r.reader, "*")

	left, err := pb.NewKVClient(r.voter.Conn()).Range(s.within(patience), &pb.RangeRequest{Key: []byte("lost/"), RangeEnd: []byte("lost0"), CountOnly: true})
	s.must(err)
	var fault error
	if left.Count != lostWrites {
		fault = fmt.Errorf("the cluster has %d of %d acknowledged writes", left.Count, lostWrites)
	}
	knownbug.Fails(t, fault)
}

// Its request is that of a new client of the new history.
func TestWatchThatResumesAfterARollbackSkipsNoEvent(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	disk := s.picture(voter)
	s.fill(voter, "lost/", lostWrites, 1)
	seen := s.put(voter, "saved", "before the rollback")
	voter.Kill()
	s.must(disk.RollBack())
	s.run(voter)
	s.put(voter, "saved", "after the rollback")
	s.fill(voter, "new/", 2*lostWrites, 1)
	s.put(voter, "saved", "later")

	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{voter.ClientURL}})
	response := <-client.Watch(s.within(patience), "saved", clientv3.WithRev(seen+1))
	var fault error
	if len(response.Events) > 0 && string(response.Events[0].Kv.Value) == "later" {
		fault = errors.New("the watch goes on without the first write after the rollback")
	}
	knownbug.Fails(t, fault)
}

// startReader adds a read replica, and waits until it serves.
func (s *stage) startReader() *node {
	s.t.Helper()
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	return reader
}
