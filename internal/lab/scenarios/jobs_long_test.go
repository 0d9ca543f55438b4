//go:build faults

package scenarios

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
)

var jobWait = flag.Duration("job-wait", time.Second, "the longest that a call may wait during a job; a quiet machine meets 250ms with -crowd 1000000")

// startCrowdedLease runs three voters and a read replica, which hold a crowd on one lease at that revision.
// If its ending is to be an expiry, that comes a few seconds later.
func startCrowdedLease(t *testing.T, keys int64, ending string) (s *stage, revision int64) {
	t.Helper()
	s = startAlone(t, 3)
	return s, s.crowdOneLease(keys, ending)
}

// crowdOneLease is startCrowdedLease for voters that are running.
func (s *stage) crowdOneLease(keys int64, ending string) (revision int64) {
	s.t.Helper()
	leader, _ := s.roles()
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.grant(leader, bystanderLease, 600)
	if ending == "expiry" {
		s.grant(leader, crowdLease, 3)
	} else {
		s.grant(leader, crowdLease, 600)
	}
	var abandoned atomic.Bool
	var renewing errgroup.Group
	renewing.Go(func() error { return renewUntil(s.t.Context(), leader, crowdLease, &abandoned) })
	defer func() { // also if the filling fails, since this may be why
		abandoned.Store(true)
		s.must(renewing.Wait())
	}()
	s.fillCrowd(leader, keys, crowdLease)
	return s.put(leader, "mark", "")
}

// endings are the ways for a crowd to go. Each call may return before it has gone.
var endings = map[string]func(context.Context, *node) error{
	"deletion": func(ctx context.Context, n *node) error {
		_, err := pb.NewKVClient(n.Conn()).DeleteRange(ctx, deleteCrowd)
		return err
	},
	"revocation": func(ctx context.Context, n *node) error {
		_, err := pb.NewLeaseClient(n.Conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: crowdLease})
		return err
	},
	"expiry": func(context.Context, *node) error { return nil },
}

// Promises: size-4.
func TestNoReadKeepAliveOrLoginWaitsForAJob(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			s, before := startCrowdedLease(t, *crowdSize, name)
			leader, _ := s.roles()
			s.enableRootLogin(leader)
			root := s.rootToken(leader)
			calls := map[string]func(*node) error{
				"read": func(n *node) error {
					_, err := pb.NewKVClient(n.Conn()).Range(root, &pb.RangeRequest{Key: crowdKey(0)})
					return err
				},
				"keep-alive": func(n *node) error { return renewOnce(root, n, bystanderLease) },
				"login": func(n *node) error {
					_, err := pb.NewAuthClient(n.Conn()).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "root", Password: rootPassword})
					return err
				},
			}
			var (
				ended   atomic.Bool
				clients sync.WaitGroup
			)
			defer func() { ended.Store(true); clients.Wait() }()
			for _, n := range s.Nodes() {
				s.rootToken(n) // it has hashed the password
				for what, call := range calls {
					clients.Go(func() {
						longest, err := longestWait(t.Context(), &ended, func(context.Context) error { return call(n) })
						if t.Logf("%s: the longest %s took %v", n.Name, what, longest); err != nil || longest > *jobWait {
							t.Errorf("a %s at %s waited for %v: %v", what, n.Name, longest, err)
						}
					})
				}
			}
			began := time.Now()
			s.must(end(root, s.Nodes()[3]))
			s.awaitJobsEnd(before+1, s.Nodes()...)
			t.Logf("%d keys went within %v", *crowdSize, time.Since(began))
		})
	}
}

// longestWait repeats a call until ended is set. The time of a refusal counts towards the next answer.
func longestWait(ctx context.Context, ended *atomic.Bool, call func(context.Context) error) (longest time.Duration, err error) {
	for ; err == nil && !ended.Load(); time.Sleep(20 * time.Millisecond) {
		sent := time.Now()
		err = tryFor(ctx, patience, call)
		longest = max(longest, time.Since(sent))
	}
	return longest, err
}

// awaitJobsEnd returns once the nodes have reached a revision, and have no job.
func (s *stage) awaitJobsEnd(revision int64, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.must(n.WaitMetric(s.within(3*patience), currentRevision, float64(revision)))
		s.eventually(n.Name+" ends the job", func() error {
			if s.metric(n, jobRunning) != 0 {
				return errors.New("it is running")
			}
			return nil
		})
	}
}

// allOrNone fails the test if, until stop is called, a node shows a part of the crowd, or shows it again after any has shown it gone.
func (s *stage) allOrNone(keys, before int64, nodes ...*node) (stop func()) {
	get := func(r *pb.RangeRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
	}
	look := &pb.TxnRequest{Success: []*pb.RequestOp{
		get(&pb.RangeRequest{Key: crowdKey(0)}), get(&pb.RangeRequest{Key: crowdKey(keys - 1)}),
		get(&pb.RangeRequest{Key: deleteCrowd.Key, RangeEnd: deleteCrowd.RangeEnd, CountOnly: true}),
	}}
	var (
		gone    atomic.Bool
		readers sync.WaitGroup
	)
	ctx, cancel := context.WithCancel(s.t.Context())
	for _, n := range nodes {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				wasGone := gone.Load()
				reply, err := pb.NewKVClient(n.Conn()).Txn(ctx, look)
				if err != nil {
					continue
				}
				var got, want [3]int64
				for i, r := range reply.Responses {
					got[i] = r.GetResponseRange().Count
				}
				if reply.Header.Revision > before {
					gone.Store(true)
				} else if !wasGone {
					want = [3]int64{1, 1, keys}
				}
				if got != want {
					s.t.Errorf("%s counts %v at revision %d, want %v", n.Name, got, reply.Header.Revision, want)
					return
				}
			}
		})
	}
	return func() { cancel(); readers.Wait() }
}

// Distance makes the job last, so that each fault meets it.
//
// Promises: size-4.
func TestNobodySeesHalfOfAJob(t *testing.T) {
	const keys = 500_000
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			s, before := startCrowdedLease(t, keys, name)
			leader, followers := s.roles()
			stop := s.allOrNone(keys, before, s.Nodes()...)
			defer stop()
			s.SetLinks(s.Voters(), s.Voters(), cluster.Link{Delay: 40 * time.Millisecond})
			go func() { _ = end(t.Context(), leader) }() // the leader dies, so the outcome is unknown
			s.awaitLongCommand(followers[0])

			t.Log("a backup, and a swap")
			time.Sleep(time.Second)
			backup, reader := s.saveBackup(leader), s.Nodes()[3]
			reader.Kill()
			s.must(reader.Wipe())
			s.run(reader)
			s.awaitMetric(reader, installs, 1)
			t.Log("the file that was swapped in has a job:", s.metric(reader, jobRunning))

			t.Log("a change of leader")
			leader.Kill()
			successor, _ := s.roles()
			t.Log("the next leader has a job:", s.metric(successor, jobRunning))

			t.Log("a crash of all")
			time.Sleep(time.Second)
			s.KillAll()
			s.Heal()
			s.run(s.Nodes()...)
			s.awaitJobsEnd(before+1, s.Nodes()...)
			s.expectCrowd(0, s.Nodes()...)
			s.converged(s.Nodes()...)
			stop()

			t.Log("a restore")
			s.KillAll()
			s.restore(leader, backup, foundersFlag(leader))
			s.runWith(foundersFlag(leader), leader)
			s.expectCrowd(0, leader)
			s.put(leader, "after", "")
		})
	}
}

// Promises: size-3.
func TestRepliesOfAFloodOfWritesAllArrive(t *testing.T) {
	const keys, size, writers = 64, 32 << 10, 300
	s, leader, followers := startSmallVoters(t)
	reader, err := s.AddReadReplica(followers[0])
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.fill(leader, "large/", keys, size)
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("written")}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")}}},
	}}
	for _, n := range []*node{leader, followers[1], reader} {
		flood, ctx := errgroup.WithContext(s.within(patience))
		for range writers {
			flood.Go(func() error {
				reply, err := pb.NewKVClient(n.Conn()).Txn(ctx, txn, grpc.MaxCallRecvMsgSize(1<<30))
				if err != nil || len(reply.Responses[1].GetResponseRange().Kvs) != keys {
					return fmt.Errorf("a write through %s lacks its reply: %w", n.Name, err)
				}
				return nil
			})
		}
		s.staysWithin(smallMemory, flood.Wait, s.Nodes()...)
	}
}
