//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// longestSilence reads a key at a node until done, and returns the longest time without an answer.
func (s *stage) longestSilence(n *node, done func() bool) (longest time.Duration) {
	for last := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		_, err := s.tryGet(n, "k", false)
		if longest = max(longest, time.Since(last)); err == nil {
			last = time.Now()
		}
	}
	return longest
}

// Each voter sends one file at a time, so one of four read replicas has to wait for its own.
func TestReadReplicaThatWaitsForAFileKeepsAnswering(t *testing.T) {
	s := start(t, 3, wholeFiles...)
	leader, _ := s.roles()
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	readers := []*node{s.startReader(), s.startReader(), s.startReader(), s.startReader()}
	s.lag(readers...)
	s.SetLinks(s.Nodes(), readers, cluster.Link{BytesPerSecond: 1 << 20})
	s.SetLinks(readers, s.Nodes(), cluster.Link{})
	var faults []error
	until := time.Now().Add(4 * longEnough)
	for _, n := range readers {
		_, err := s.tryGet(n, "k", false)
		for ; err != nil && time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			_, err = s.tryGet(n, "k", false)
		}
		if err != nil {
			_, put := s.tryPut(n, &pb.PutRequest{Key: []byte("k")})
			faults = append(faults, fmt.Errorf("%s reaches every voter, but has answered no read for %v: %w; a write gets: %w", n.Name, 4*longEnough, err, put))
		}
	}
	s.must(errors.Join(faults...))
}

func TestReadReplicaInsideALongCommandLeavesADeadUpstream(t *testing.T) {
	if err := leavesUpstreamInsideALongCommand(t, func(_ *stage, upstream *node) { upstream.Kill() }); err != nil {
		t.Fatal(err)
	}
}

func TestReadReplicaInsideALongCommandLeavesASilentUpstream(t *testing.T) {
	if err := leavesUpstreamInsideALongCommand(t, func(_ *stage, upstream *node) { upstream.Pause() }); err != nil {
		t.Fatal(err)
	}
}

func TestReadReplicaInsideALongCommandLeavesAnUpstreamThatIsCutOff(t *testing.T) {
	err := leavesUpstreamInsideALongCommand(t, func(s *stage, upstream *node) {
		s.SetLinks([]*node{upstream}, s.Voters(), cluster.Link{Cut: cluster.Reset})
	})
	if err != nil {
		t.Fatal(err)
	}
}

func leavesUpstreamInsideALongCommand(t *testing.T, fail func(s *stage, upstream *node)) error {
	s, _, _ := startTroubledCrowd(t, 5_000)
	reader := s.startReader()
	leader, followers := s.roles()
	var upstream int
	s.eventually("a follower feeds the read replica", func() error {
		if upstream = slices.IndexFunc(followers, func(n *node) bool { return s.metric(n, "swapline_downstream_replicas") > 0 }); upstream < 0 {
			return errors.New("none does")
		}
		return nil
	})
	release := s.holdRevision(reader)
	reply, err := pb.NewKVClient(leader.Conn()).Txn(s.within(2*patience), compareCrowd())
	s.must(err)
	s.awaitMetric(followers[upstream], currentRevision, float64(reply.Header.Revision))
	for range 40 { // more frames than may wait for the read replica's applier
		s.put(leader, "k", "")
		time.Sleep(5 * time.Millisecond)
	}
	fail(s.stage, followers[upstream])
	began := time.Now()
	silence := s.longestSilence(reader, func() bool { return time.Since(began) > 2*longEnough })
	if s.metric(reader, currentRevision) >= float64(reply.Header.Revision) {
		t.Fatal("the read replica has finished the command, so the test shows nothing")
	}
	release()
	s.awaitMetric(reader, currentRevision, float64(s.put(leader, "k", "")))
	if t.Logf("reads stopped for %v", silence); silence > 2*longestReadGap {
		return fmt.Errorf("the read replica answered no read for %v, while the leader and another follower were up", silence)
	}
	return nil
}

// firstRenewal sends keep-alives until one is answered.
func (s *stage) firstRenewal(n *node, lease int64) (reply *pb.LeaseKeepAliveResponse) {
	s.t.Helper()
	s.eventually("a keep-alive is answered", func() error {
		renewals, err := pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(s.within(requestTimeout))
		if err == nil {
			_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv reports the error
			reply, err = renewals.Recv()
		}
		return err
	})
	return reply
}

func TestKeepAliveAfterARestartIsNoOlderThanWhatTheReplicaHadShown(t *testing.T) {
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	lease, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 3600})
	s.must(err)
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	s.beginTransfer(behind)
	shown := s.put(behind, "k", "")
	s.must(behind.Restart())
	reply := s.firstRenewal(behind, lease.ID)
	if reply.Header.Revision < shown {
		t.Errorf("%s renewed a lease at revision %d, after it had acknowledged a write at %d", behind.Name, reply.Header.Revision, shown)
	}
}
