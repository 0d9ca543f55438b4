//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// ended fails unless a lease's key is gone.
func (s *stage) ended(n *node, id int64) error {
	value, err := s.tryGet(n, leaseKey(id), false)
	if value != "" {
		return fmt.Errorf("lease %d still has its key", id)
	}
	return err
}

// A leader that restarted every TTL would keep this lease for ever.
//
// Promises: lease-13.
func TestAbandonedLeaseEndsWhileLeadersKeepChanging(t *testing.T) {
	s := start(t, 3)
	const id, ttl = 1, 4
	s.grant(s.Node(0), id, ttl)
	for change := 0; s.ended(s.Node(0), id) != nil; change++ {
		if change == 3*ttl {
			t.Fatalf("a lease of %d s outlived %d changes of leader, a second apart", ttl, change)
		}
		s.lead(s.Node(change % 3))
		time.Sleep(time.Second)
	}
}

// Promises: lease-12.
func TestLeaseKeepsItsAgeWhenTheLeadReturnsToAVoterThatWasAway(t *testing.T) {
	t.Parallel()
	const id, ttl, away = 1, 600, 12
	for name, absence := range map[string]struct{ begin, end func(*stage, *node) }{
		"partition": {func(s *stage, n *node) { s.Partition(cluster.BlackHole, n) }, func(s *stage, _ *node) { s.Heal() }},
		"pause":     {func(_ *stage, n *node) { n.Pause() }, func(_ *stage, n *node) { n.Resume() }},
		"kill":      {func(_ *stage, n *node) { n.Kill() }, func(s *stage, n *node) { s.run(n) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--leader-priority=", i/2)} }})
			s.must(s.StartAll())
			s.whole(s.Nodes()...)
			preferred, sent := s.awaitLeaderAmong(s.Node(2)), time.Now()
			left := func(n *node) (seconds int64) {
				s.eventually("ask what is left of the lease", func() error {
					reply, err := pb.NewLeaseClient(n.Conn()).LeaseTimeToLive(s.within(requestTimeout), &pb.LeaseTimeToLiveRequest{ID: id})
					seconds = reply.GetTTL()
					return err
				})
				return seconds
			}
			s.grant(preferred, id, ttl)
			absence.begin(s, preferred)
			before := left(s.Node(0))
			for ; before > ttl-away; before = left(s.Node(0)) {
				time.Sleep(200 * time.Millisecond)
			}
			absence.end(s, preferred)
			s.awaitLeaderAmong(preferred)
			if after := left(preferred); after > before+3 || after < ttl-1-int64(time.Since(sent)/time.Second) {
				t.Errorf("the lease had %d s left, and has %d s under the voter that returned, %v after its grant", before, after, time.Since(sent))
			}
		})
	}
}

// Promises: lease-3.
func TestOutageExpiresNoLiveLease(t *testing.T) {
	t.Parallel()
	const id, ttl = 1, 3
	for name, outage := range map[string]struct{ begin, end func(*stage, *node) }{
		"partition": {func(s *stage, n *node) { s.Partition(cluster.BlackHole, n) }, func(s *stage, _ *node) { s.Heal() }},
		"pause":     {func(_ *stage, n *node) { n.Pause() }, func(_ *stage, n *node) { n.Resume() }},
		"kill":      {func(_ *stage, n *node) { n.Kill() }, func(s *stage, n *node) { s.run(n) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			s.grant(s.Node(0), id, ttl)
			s.keepAlive(id, s.Nodes()...)
			time.Sleep(time.Second)
			for _, n := range s.Nodes() {
				outage.begin(s, n)
			}
			time.Sleep(3 * ttl * time.Second)
			for _, n := range s.Nodes() {
				outage.end(s, n)
			}
			s.throughout(2*ttl*time.Second, func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil })
		})
	}
}

// A leader that cannot sync still hears renewals and still has timers running.
//
// Promises: lease-1.
func TestLeaderWithAStalledDiskEndsNoLiveLease(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 3, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}})
	stalled := s.Node(0)
	disk, err := fault.NewDisk(t.TempDir(), stalled.DataDir)
	s.must(err)
	s.must(errors.Join(stalled.StartWith(nil, []string{disk.Env()}), s.StartAll()))
	s.lead(stalled)
	const id, ttl = 1, 3
	s.grant(stalled, id, ttl)
	s.keepAlive(id, s.Nodes()...)
	s.underLoad(torture.Load{Rate: 300}, func() {
		held := func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil }
		s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Stall}}}))
		s.throughout(3*ttl*time.Second, held)
		s.must(disk.Set(fault.Plan{}))
		s.lead(stalled)
		s.throughout(ttl*time.Second, held)
		s.revoke(stalled, id)
	})
}

func TestMassExpirySparesLiveLeases(t *testing.T) {
	s := start(t, 3)
	const live, fleet, ttl = 1, 40_000, 10
	s.grant(s.Node(0), live, 3)
	s.keepAlive(live, s.Nodes()...)
	var grants errgroup.Group
	grants.SetLimit(500)
	ctx, leases := s.within(patience), pb.NewLeaseClient(s.Node(0).Conn())
	for range fleet {
		grants.Go(func() error {
			_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: ttl})
			return err
		})
	}
	s.must(grants.Wait())
	// A restart sets every timer to a full TTL, so that all run out at one moment.
	s.KillAll()
	s.must(s.StartAll())
	s.underLoad(torture.Load{Rate: 300}, func() {
		s.eventually("the fleet's leases end", func() error {
			time.Sleep(time.Second)
			reply, err := leases.LeaseLeases(s.within(requestTimeout), &pb.LeaseLeasesRequest{})
			if left := len(reply.GetLeases()); left > 100 {
				return fmt.Errorf("%d are left", left)
			}
			return err
		})
		s.expect(leaseKey(live), "held", s.Nodes()...)
		s.revoke(s.Node(0), live)
	})
}
