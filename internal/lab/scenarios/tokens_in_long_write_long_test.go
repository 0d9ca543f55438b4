//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/wait"
)

// tryFor repeats a call while it is unavailable, as a client does, up to a limit.
func tryFor(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		if err := call(ctx); status.Code(err) != codes.Unavailable || !wait.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func renewOnce(ctx context.Context, n *node, lease int64) error {
	stream, err := pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv has the reason
	answer, err := stream.Recv()
	if err == nil && answer.TTL <= 0 {
		return errors.New("the lease has ended")
	}
	return err
}

func (s *stage) awaitKnownLeader(n *node) { s.awaitMetric(n, "etcd_server_has_leader", 1) }

// The token clock stands still behind the write, which the restarted voter must not take for an outage.
func TestVoterThatRestartsInALongWriteRenewsLeasesOfTokenHolders(t *testing.T) {
	const ttl = 8 * time.Second
	s := startAlone(t, 3, fmt.Sprint("--auth-token-ttl=", ttl.Seconds()))
	leader, followers := s.roles()
	restarted := followers[0]
	s.fillCrowd(leader, 100_000, 0)
	long := s.longWrite(leader, 3*ttl) // the test does not wait for its end
	granted, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 600})
	s.must(err)
	s.enableRootLogin(leader)
	token := s.rootToken(leader)
	time.Sleep(ttl / 10) // every voter reports its wall clock

	writing, written := context.WithCancel(token)
	go func() {
		defer written()
		_, _ = pb.NewKVClient(leader.Conn()).Txn(token, long) // if it fails, there is nothing to show
	}()
	time.Sleep(ttl / 4)
	s.must(restarted.Restart())
	err = tryFor(writing, ttl/2, func(ctx context.Context) error { return renewOnce(ctx, restarted, granted.ID) })
	if err != nil && writing.Err() == nil {
		t.Errorf("no keep-alive was answered within %v of the restart: %v", ttl/2, err)
	}
}

// A renewedWrite is a long write, and a lease whose holder has a token. Nobody waits for the write's end.
type renewedWrite struct {
	*stage
	leader *node
	// token has sent the write, and idle has never been used.
	token, idle context.Context
	lease       int64
}

func startRenewedWrite(t *testing.T, tokenTTL time.Duration) renewedWrite {
	t.Helper()
	s := startAlone(t, 3, fmt.Sprint("--auth-token-ttl=", tokenTTL.Seconds()))
	leader, _ := s.roles()
	s.fillCrowd(leader, 100_000, 0)
	long := s.longWrite(leader, 24*time.Second)
	granted, err := pb.NewLeaseClient(leader.Conn()).LeaseGrant(s.within(patience), &pb.LeaseGrantRequest{TTL: 600})
	s.must(err)
	s.enableRootLogin(leader)
	time.Sleep(tokenTTL / 10) // every voter reports its wall clock
	w := renewedWrite{s, leader, s.rootToken(leader), s.rootToken(leader), granted.ID}
	go func() { _, _ = pb.NewKVClient(leader.Conn()).Txn(w.token, long) }()
	s.awaitLongCommand(leader)
	return w
}

// renewedEverywhere tries each replica, once it has a leader, for some time.
func (w renewedWrite) renewedEverywhere(limit time.Duration) error {
	for _, n := range w.Nodes() {
		w.awaitKnownLeader(n)
		if err := tryFor(w.token, limit, func(ctx context.Context) error { return renewOnce(ctx, n, w.lease) }); err != nil {
			return fmt.Errorf("%s renewed nothing for %v: %w", n.Name, limit, err)
		}
	}
	return nil
}

// The voters' votes on the outage wait for the write, and must neither get in behind it nor be waited for.
func TestVotersThatAllRestartInALongWriteRenewLeasesOfTokenHolders(t *testing.T) {
	const ttl = 20 * time.Second
	w := startRenewedWrite(t, ttl)
	w.KillAll()
	time.Sleep(ttl / 4)
	w.run(w.Nodes()...)
	w.must(w.renewedEverywhere(4 * time.Second))
}

// The survivor is at the same write throughout, which must not pass for time in which the cluster ran.
func TestIdleTokenEndsWhileAMajorityIsStoppedInALongWrite(t *testing.T) {
	const ttl = 4 * time.Second
	w := startRenewedWrite(t, ttl)
	stopped := w.Others(w.leader)
	for _, n := range stopped {
		n.Kill()
	}
	time.Sleep(2 * ttl)
	w.run(stopped...)
	for _, n := range stopped {
		w.awaitKnownLeader(n)
	}
	for _, n := range stopped {
		if tryFor(w.idle, ttl/2, func(ctx context.Context) error { return renewOnce(ctx, n, w.lease) }) == nil {
			t.Fatalf("%s accepted a token that was idle through an outage of two TTLs", n.Name)
		}
	}
}

// No use can be reported behind the write, so the restart loses them all.
//
// Promises: access-12.
func TestTokenInUseOutlastsARestartOfAllVotersInAWriteLongerThanItsTTL(t *testing.T) {
	const ttl = 4 * time.Second
	w := startRenewedWrite(t, ttl)
	var fault error
	for began := time.Now(); time.Since(began) < ttl && fault == nil; time.Sleep(ttl / 10) {
		fault = w.renewedEverywhere(ttl)
	}
	w.KillAll()
	w.run(w.Nodes()...)
	w.must(errors.Join(fault, w.renewedEverywhere(ttl/2)))
}
