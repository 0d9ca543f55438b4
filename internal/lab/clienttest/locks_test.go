//go:build external

package clienttest

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: lock-1.
func TestCurlTakesALock(t *testing.T) {
	t.Parallel()
	s := startSwap(t)
	curl := func(path, body string) *exec.Cmd {
		return exec.CommandContext(s.ctx, "curl", "-sS", "--noproxy", "*", "--fail-with-body", s.victim.ClientURL+path, "-d", body)
	}
	const first, second = `"am9iLzc="`, `"am9iLzg="` // job/7 and job/8
	s.expect("600", curl("/v3/lease/grant", `{"ID": 7, "TTL": 600}`))
	s.expect("600", curl("/v3/lease/grant", `{"ID": 8, "TTL": 600}`))
	s.finish(func(int) {
		s.expect(first, curl("/v3/lock/lock", `{"name": "am9i", "lease": 7}`))
		waiter := s.start(curl("/v3/lock/lock", `{"name": "am9i", "lease": 8}`))
		select {
		case line := <-waiter.lines:
			t.Fatalf("while the lock was held, a second caller got %q", line)
		case <-time.After(500 * time.Millisecond):
		}
		s.expect("header", curl("/v3/lock/unlock", `{"key": `+first+`}`))
		waiter.await(second)
		s.expect("header", curl("/v3/lock/unlock", `{"key": `+second+`}`))
	})
}

// A contest is one name, for which a client of each replica contends.
type contest struct {
	name    string
	take    func(ctx context.Context, n *cluster.Node, lease int64) (release func(*cluster.Node) error, err error)
	holders atomic.Int32
	turns   [5]atomic.Int32 // by replica
}

// Promises: lock-1.
func TestLockAndElectionHaveOneHolderThroughASwapAndALeadersDeath(t *testing.T) {
	t.Parallel()
	s := startSwap(t)
	contests := []*contest{
		{name: "lock", take: func(ctx context.Context, n *cluster.Node, lease int64) (func(*cluster.Node) error, error) {
			held, err := v3lockpb.NewLockClient(n.Conn()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("l"), Lease: lease})
			return func(n *cluster.Node) error {
				_, err := v3lockpb.NewLockClient(n.Conn()).Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
				return err
			}, err
		}},
		{name: "election", take: func(ctx context.Context, n *cluster.Node, lease int64) (func(*cluster.Node) error, error) {
			won, err := v3electionpb.NewElectionClient(n.Conn()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: lease})
			return func(n *cluster.Node) error {
				_, err := v3electionpb.NewElectionClient(n.Conn()).Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader})
				return err
			}, err
		}},
	}
	ctx, stop := context.WithCancel(s.ctx)
	var contenders sync.WaitGroup
	defer contenders.Wait()
	defer stop()
	for i := range s.Nodes() {
		lease, err := pb.NewLeaseClient(s.victim.Conn()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})
		s.check(err)
		for _, c := range contests {
			contenders.Go(func() { s.contend(ctx, c, i, lease.ID) })
		}
	}
	everyoneHasTurns := func(int) {
		for _, c := range contests {
			for i := range c.turns {
				before := c.turns[i].Load()
				s.check(cluster.Poll(ctx, func() error {
					if c.turns[i].Load() < before+2 {
						return fmt.Errorf("client %d gets no turn at the %s", i, c.name)
					}
					return nil
				}))
			}
		}
	}
	s.finish(everyoneHasTurns)
	leader, err := s.Leader(ctx)
	s.check(err)
	leader.Kill()
	everyoneHasTurns(0)
}

// contend takes turns until ctx ends. After a failure it asks the next replica, with the same lease.
func (s *swap) contend(ctx context.Context, c *contest, home int, lease int64) {
	insist := func(call func(*cluster.Node) error) bool {
		for at := home; call(s.Node(at%len(c.turns))) != nil && ctx.Err() == nil; at++ {
			time.Sleep(10 * time.Millisecond)
		}
		return ctx.Err() == nil
	}
	var release func(*cluster.Node) error
	for insist(func(n *cluster.Node) (err error) { release, err = c.take(ctx, n, lease); return err }) {
		if holders := c.holders.Add(1); holders > 1 {
			s.t.Errorf("the %s has %d holders", c.name, holders)
		}
		time.Sleep(20 * time.Millisecond)
		c.holders.Add(-1)
		c.turns[home].Add(1)
		insist(release)
	}
}
