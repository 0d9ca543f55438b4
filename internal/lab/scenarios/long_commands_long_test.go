//go:build faults

package scenarios

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
)

var crowdSize = flag.Int64("crowd", 500_000, "how many keys the tests of long commands delete, in multiples of 125")

const (
	crowdLease, bystanderLease = 1, 2
	jobRunning                 = "swapline_job_running"
	longestReadGap             = time.Second
)

func crowdKey(i int64) []byte { return fmt.Appendf(nil, "crowd/%08d", i) }

var deleteCrowd = &pb.DeleteRangeRequest{Key: []byte("crowd/"), RangeEnd: []byte("crowd0")}

var smallVoters = cluster.Options{Size: 3, Env: []string{fmt.Sprint("GOMEMLIMIT=", smallMemory/2)}}

func startSmallVoters(t *testing.T) (s *stage, leader *node, followers []*node) {
	t.Helper()
	s = newStage(t, smallVoters)
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	leader, followers = s.roles()
	return s, leader, followers
}

// startCrowded runs three small voters that hold that many keys.
func startCrowded(t *testing.T, keys int64) (s *stage, leader *node, followers []*node) {
	t.Helper()
	s, leader, followers = startSmallVoters(t)
	s.fillCrowd(leader, keys, 0)
	return s, leader, followers
}

// startTroubledCrowd is startCrowded for servers that have the hooks.
func startTroubledCrowd(t *testing.T, keys int64) (s troubled, leader *node, followers []*node) {
	t.Helper()
	s = startTroubledAlone(t, smallVoters)
	leader, _ = s.roles()
	s.fillCrowd(leader, keys, 0)
	leader, followers = s.roles()
	return s, leader, followers
}

func (s *stage) fillCrowd(n *node, keys, lease int64) {
	s.t.Helper()
	s.putMany(n, keys, func(i int64) *pb.PutRequest {
		return &pb.PutRequest{Key: crowdKey(i), Value: []byte("value"), Lease: lease}
	})
	last := s.put(n, "filled", "")
	for _, n := range s.Nodes() {
		s.awaitMetric(n, currentRevision, float64(last))
	}
}

// renewUntil keeps a lease alive, and fails if a renewal takes as long as its TTL. No answer is promised
// during a sync that takes a third of the TTL, so one that the test's own process meets meanwhile does not count.
func renewUntil(ctx context.Context, n *node, lease int64, done *atomic.Bool) error {
	renewals, err := pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(ctx)
	for ; err == nil && !done.Load(); time.Sleep(300 * time.Millisecond) {
		var reply *pb.LeaseKeepAliveResponse
		sent, syncTime := time.Now(), timeSyncAfter(500*time.Millisecond, n.DataDir+".probe")
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv reports the error
		reply, err = renewals.Recv()
		took, limit := time.Since(sent), time.Duration(reply.GetTTL())*time.Second
		synced := syncTime()
		if limit > 0 && 3*synced >= limit {
			limit += synced
		}
		if err == nil && took >= limit {
			err = fmt.Errorf("%s lost a lease: %v after %v, while a sync took %v", n.Name, reply, took, synced)
		}
	}
	return err
}

// timeSyncAfter writes a file durably after a delay, unless took is called first. That returns the time, or else zero.
func timeSyncAfter(delay time.Duration, path string) (took func() time.Duration) {
	result := make(chan time.Duration, 1)
	timer := time.AfterFunc(delay, func() {
		began := time.Now()
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600); err == nil {
			_, _ = file.WriteString("probe") // a failure is quick, and so excuses nothing
			_ = file.Close()
		}
		result <- time.Since(began)
	})
	return func() time.Duration {
		if timer.Stop() {
			return 0
		}
		return <-result
	}
}

// compareCrowd writes one key, if 127 comparisons hold for every key of the crowd.
func compareCrowd() *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("compared"), Value: []byte("yes")}}}}}
	for range 127 {
		txn.Compare = append(txn.Compare, &pb.Compare{Key: deleteCrowd.Key, RangeEnd: deleteCrowd.RangeEnd, Result: pb.Compare_GREATER})
	}
	return txn
}

// undisturbed runs a command that makes one revision and leaves so many of the crowd's keys.
// Meanwhile each node must answer reads, whole and in order, and renew a short lease.
func (s *stage) undisturbed(keys, left int64, command func(context.Context) error, nodes ...*node) {
	s.t.Helper()
	_, err := pb.NewLeaseClient(nodes[0].Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{ID: bystanderLease, TTL: 2})
	s.must(err)
	before := s.put(nodes[0], "mark", "")
	clients, ctx := errgroup.WithContext(s.within(3 * patience))
	var shown atomic.Bool // some client has been told of the command
	for _, n := range nodes {
		var caughtUp atomic.Bool
		clients.Go(func() error {
			var gap time.Duration
			for last := time.Now(); !caughtUp.Load() && ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				mustShow := shown.Load()
				reply, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: crowdKey(0)})
				if gap = max(gap, time.Since(last)); err != nil {
					continue
				}
				last = time.Now()
				shows := reply.Header.Revision > before
				if mustShow && !shows || (reply.Count == 0) != (shows && left == 0) {
					return fmt.Errorf("%s answered %v, and the command follows revision %d", n.Name, reply, before)
				}
				shown.CompareAndSwap(false, shows)
			}
			if s.t.Logf("%s: reads stopped for at most %v", n.Name, gap); gap > longestReadGap {
				return fmt.Errorf("%s answered no read for %v", n.Name, gap)
			}
			return nil
		})
		clients.Go(func() error { return renewUntil(ctx, n, bystanderLease, &caughtUp) })
		clients.Go(func() error {
			defer caughtUp.Store(true)
			return n.WaitMetric(ctx, currentRevision, float64(before+1))
		})
	}
	clients.Go(func() error {
		began := time.Now()
		err := command(ctx)
		shown.Store(err == nil)
		s.t.Logf("the command took %v on %d keys", time.Since(began), keys)
		return err
	})
	s.staysWithin(smallMemory, clients.Wait, nodes...)
	s.expectCrowd(left, nodes...)
}

func (s *stage) expectCrowd(left int64, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		var reply *pb.RangeResponse
		s.eventually(n.Name+" counts", func() (err error) {
			reply, err = pb.NewKVClient(n.Conn()).Range(s.within(patience), &pb.RangeRequest{Key: deleteCrowd.Key, RangeEnd: deleteCrowd.RangeEnd, CountOnly: true})
			return err
		})
		if reply.Count != left {
			s.t.Errorf("%s has %d of the keys, want %d", n.Name, reply.Count, left)
		}
	}
}

// Promises: size-4.
func TestHugeDeletionStopsNoReadAndTakesBoundedMemory(t *testing.T) {
	const watched = 30_000
	s, leader, followers := startSmallVoters(t)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.fillCrowd(leader, *crowdSize, 0)
	watch, err := pb.NewWatchClient(followers[0].Conn()).Watch(s.within(3*patience), grpc.MaxCallRecvMsgSize(1<<30))
	s.must(err)
	s.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: crowdKey(0), RangeEnd: crowdKey(watched)},
	}}))
	_, err = watch.Recv()
	s.must(err)
	s.undisturbed(*crowdSize, 0, func(ctx context.Context) error {
		reply, err := pb.NewKVClient(leader.Conn()).DeleteRange(ctx, deleteCrowd)
		if err == nil && reply.Deleted != *crowdSize {
			err = fmt.Errorf("it deleted %d keys", reply.Deleted)
		}
		return err
	}, leader, followers[0], followers[1], reader)
	response, err := watch.Recv()
	if s.must(err); len(response.Events) != watched {
		t.Errorf("the watcher got %d events of %d", len(response.Events), watched)
	}
	s.converged(s.Nodes()...)
}

// Promises: size-4.
func TestExpiryOfAHugeLeaseStopsNoReadAndIsReplayedInBoundedMemory(t *testing.T) {
	s, leader, followers := startSmallVoters(t)
	_, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{ID: crowdLease, TTL: 3})
	s.must(err)
	var abandoned atomic.Bool
	var renewing errgroup.Group
	renewing.Go(func() error { return renewUntil(t.Context(), leader, crowdLease, &abandoned) })
	s.fillCrowd(leader, *crowdSize, crowdLease)
	away := followers[1]
	away.Kill()
	s.undisturbed(*crowdSize, 0, func(ctx context.Context) error {
		before, err := leader.Metric(ctx, currentRevision)
		abandoned.Store(true)
		return errors.Join(err, renewing.Wait(), leader.WaitMetric(ctx, currentRevision, before+1))
	}, leader, followers[0])

	last := s.put(leader, "last", "")
	s.run(away)
	s.staysWithin(smallMemory, func() error { return away.WaitMetric(s.within(3*patience), currentRevision, float64(last)) }, away)
	if s.metric(away, installs) != 0 {
		t.Error("it took a file, and replayed nothing")
	}
	s.converged(s.Nodes()...)
}

// Promises: size-4.
func TestWideComparisonsStopNoRead(t *testing.T) {
	const keys = 200_000
	s, leader, followers := startCrowded(t, keys)
	s.undisturbed(keys, keys, func(ctx context.Context) error {
		_, err := pb.NewKVClient(followers[0].Conn()).Txn(ctx, compareCrowd())
		return err
	}, leader, followers[0], followers[1])
}

// begin makes a call that adds one entry to the log, and returns once the nodes know it to be committed.
func (s *stage) begin(call func(context.Context), nodes ...*node) {
	s.t.Helper()
	before, ctx := s.status(nodes[0]).RaftIndex, s.within(patience)
	go call(ctx)
	for _, n := range nodes {
		s.must(n.WaitMetric(ctx, "etcd_server_proposals_committed_total", float64(before+1)))
	}
}

// Promises: size-4.
func TestLongCommandThatAFollowerHasShownIsInEveryLaterRead(t *testing.T) {
	s, leader, followers := startTroubledCrowd(t, 5_000)
	s.showAheadOfTheLeader(leader, followers[0])
	s.expect("compared", "yes", leader, followers[1])
}

// showAheadOfTheLeader has a follower show a long write that the leader never finishes, and returns its revision.
func (s troubled) showAheadOfTheLeader(leader, follower *node) (shown int64) {
	s.t.Helper()
	shown = s.put(leader, "mark", "") + 1
	s.holdRevision(leader)
	s.begin(func(ctx context.Context) { _, _ = pb.NewKVClient(leader.Conn()).Txn(ctx, compareCrowd()) }, leader)
	s.awaitMetric(follower, currentRevision, float64(shown))
	s.expect("compared", "yes", follower)
	if s.metric(leader, currentRevision) >= float64(shown) {
		s.t.Fatal("the leader has finished too, so the test shows nothing")
	}
	return shown
}

// Promises: size-4.
func TestCrashOfEveryReplicaInsideAHugeDeletionLosesNothing(t *testing.T) {
	s, leader, _ := startCrowded(t, *crowdSize)
	kv, before := pb.NewKVClient(leader.Conn()), s.put(leader, "mark", "")
	s.begin(func(ctx context.Context) { _, _ = kv.DeleteRange(ctx, deleteCrowd) }, s.Nodes()...)
	time.Sleep(400 * time.Millisecond) // for some of it to be flushed
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run(s.Nodes()...)
	for _, n := range s.Nodes() {
		s.staysWithin(smallMemory, func() error { return n.WaitMetric(s.within(3*patience), currentRevision, float64(before+1)) }, s.Nodes()...)
	}
	s.expectCrowd(0, s.Nodes()...)
	s.converged(s.Nodes()...)
}
